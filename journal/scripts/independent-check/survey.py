"""survey.py make|read DIRECTORY:  make the tree that the loads need, or describe a copy of it in JSON."""
import json, os, sys
from content import *

os.chdir(sys.argv[2])


def write(path: str, data: bytes) -> None:
    with open(path, "wb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())


def make() -> None:
    os.mkdir("victims")
    write("source", blob(7, 1500000))
    for group in ("all", "pair"):
        for name in "slots logs frames drafts attrs plain tiles races t0 t1 t2 locks tasks".split():
            os.makedirs(f"{group}/{name}")
        for kind, size in SLOT.items():
            write(f"{group}/slots/{kind}", slot(1, size) * MOUNTS)
        for m in range(MOUNTS):
            for frame in range(1001, 1007):
                write(f"{group}/frames/beauty{'abcd'[m]}.{frame}.exr", blob(1, 3000))
            os.mkdir(f"{group}/attrs/dir{m}"), write(f"{group}/attrs/file{m}", b"")
            for path in (f"{group}/attrs/dir{m}", f"{group}/attrs/file{m}"):
                os.setxattr(path, "user.v", b"1"), os.utime(path, ns=(1, 1))
        for n in range(3):
            write(f"{group}/t{n}/f{n}.0", b"token"), os.mkdir(f"{group}/t{n}/d{n}.0")
        for how in ("flock", "fcntl", "ofd"):
            write(f"{group}/locks/{how}", b"%20d" % 0)


def read() -> dict:
    tree, values, logs = {}, {}, {}
    for top, dirs, files in os.walk(".", onerror=lambda error: sys.exit(str(error))):
        for name in dirs + files:
            path = f"{top}/{name}"[2:]
            s, data = os.lstat(path), b""
            if s.st_mode >> 12 == 8:
                with open(path, "rb") as file:
                    data = file.read()
            tree[path] = dict(kind=s.st_mode >> 12, size=len(data), crc=crc(data), mtime=s.st_mtime_ns, ino=s.st_ino)
            if top.endswith("/slots"):
                for m in range(MOUNTS):
                    values[f"{path}#{m}"] = versions(data[m * SLOT[name] :][: SLOT[name]])
            elif name.startswith("beauty") or top.endswith("/tasks"):
                values[path] = [whole(data)]
            elif top.endswith("/attrs"):
                values[path + "#mtime"], values[path + "#xattr"] = [s.st_mtime_ns], [int(os.getxattr(path, "user.v"))]
            elif top.endswith("/locks"):
                values[path] = [int(data)]
            elif top.endswith("/logs") or top.endswith("/victims") and not name.endswith(".lock"):
                logs[path] = blobs(data)
    return dict(tree=tree, values=values, logs=logs)


make() if sys.argv[1] == "make" else print(json.dumps(read()))
