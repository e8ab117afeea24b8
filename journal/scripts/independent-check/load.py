"""One client program:  load.py RUN LOAD MOUNT GROUP SEED.  It records each call and its answer, and judges nothing."""
import ctypes, errno, fcntl, json, mmap, os, random, select, struct, subprocess, sys, time
from typing import Any, Callable
from content import *

RUN, LOAD, M, GROUP = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4]
MEMBERS = [0, 1] if GROUP == "pair" else list(range(MOUNTS))
BATON = os.environ["BATON"]
rng = random.Random(" ".join(sys.argv[2:]))
out = os.open(f"{RUN}/record/{LOAD}-{M}-{GROUP}-{os.getpid()}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
libc = ctypes.CDLL(None, use_errno=True)
scratch = os.memfd_create("scratch")
count, opened, fds = 0, 0.0, []
ROOT = f"{RUN}/c/mnt/{M}/v"


def note(**fields: Any) -> None:
    os.write(out, json.dumps(fields).encode() + b"\n")


def call(op: str, fn: Callable, show: Callable = lambda _: None, expect: tuple = (), **fields: Any) -> Any:
    """Record the call before it is made, and its answer afterwards. An expected error gives None."""
    global count
    count += 1
    name = f"{os.getpid()}.{count}"
    note(id=name, op=op, m=M, load=LOAD, group=GROUP, opened=opened, t0=now(), **fields)
    try:
        result = fn()
    except OSError as error:
        note(id=name, t1=now(), err=errno.errorcode[error.errno], expected=error.errno in expect)
        if error.errno in expect:
            return None
        raise
    note(id=name, t1=now(), got=show(result))
    return True if result is None else result


def begin(path: str, flags: int) -> int:
    fd = call("open", lambda: os.open(path, flags, 0o644), path=path)
    fds.append(fd)
    return fd


def end(fd: int, **fields: Any) -> None:
    fds.remove(fd)
    call("close", lambda: os.close(fd), **fields)


def pause(longest: float) -> None:
    time.sleep(rng.random() * longest)


def stopping() -> bool:
    return os.path.exists(f"{RUN}/stop")


def turns(most: int):
    for turn in range(rng.randint(1, most)):
        if not stopping():
            yield turn


def syncfs(fd: int) -> None:
    if libc.syncfs(fd):
        raise OSError(ctypes.get_errno(), "syncfs")


def sync(fd: int, covers: list[int]) -> None:
    how = rng.choice([os.fsync] * 6 + [os.fdatasync] * 3 + [syncfs])
    call("sync", lambda: how(fd), how=how.__name__, covers=covers)


def sent(fd: int, size: int, at: int) -> bytes:
    os.ftruncate(scratch, 0), os.lseek(scratch, 0, 0)
    return os.pread(scratch, os.sendfile(scratch, fd, at, size), 0)


def slurp(fd: int) -> bytes:
    piece = rng.choice([65536, 131072, 1 << 20])
    return b"".join(iter(lambda: os.read(fd, piece), b""))


def shape(s: os.stat_result) -> dict:
    return dict(size=s.st_size, mtime=s.st_mtime_ns, ino=s.st_ino)


def overwrite() -> None:
    kind = rng.choice(["small", "small", "large"])
    path, size, osync = f"{GROUP}/slots/{kind}", SLOT[kind], rng.random() < 0.15
    fd = begin(path, rng.choice([os.O_WRONLY, os.O_RDWR]) | (os.O_DSYNC if osync else 0))
    for _ in turns(20 if kind == "small" else 4):
        v = version()
        call("put", lambda: os.pwrite(fd, slot(v, size), M * size), int, key=f"{path}#{M}", v=v, size=size, durable=osync)
        if rng.random() < 0.4:
            sync(fd, [v])
        pause(0.1 if kind == "small" else 0.8)
    end(fd)


def store() -> None:
    path, size = f"{GROUP}/slots/mapped", SLOT["mapped"]
    fd = begin(path, os.O_RDWR)
    with call("mmap", lambda: mmap.mmap(fd, size * MOUNTS)) as pages:
        for _ in turns(10):
            v = version()
            call("put", lambda: pages.__setitem__(slice(M * size, M * size + size), slot(v, size)), key=f"{path}#{M}", v=v, store=True)
            if rng.random() < 0.7:
                call("sync", pages.flush, how="msync", covers=[v])
            pause(0.4)
    end(fd)
    pause(1)


def look() -> None:
    kind = rng.choice(["small", "small", "large", "mapped"])
    path, size, how = f"{GROUP}/slots/{kind}", SLOT[kind], rng.choice(["read", "read", "sendfile", "mapping"])
    fd = begin(path, os.O_RDONLY)
    pages = call("mmap", lambda: mmap.mmap(fd, size * MOUNTS, prot=mmap.PROT_READ)) if how == "mapping" else None
    get = {"read": lambda at, n: os.pread(fd, n, at), "sendfile": lambda at, n: sent(fd, n, at), "mapping": lambda at, n: pages[at : at + n]}[how]
    for _ in turns(4 if kind == "large" else 30):
        for owner in MEMBERS:
            for at in range(0, size, 131072):
                n = min(131072, size - at)
                call("get", lambda: get(owner * size + at, n), lambda d: versions(d) if len(d) == n else [-1], key=f"{path}#{owner}", how=how, at=at)
        call("stat", lambda: os.fstat(fd), shape, path=path)
        pause(0.3 if kind == "large" else 0.08)
    if pages:
        pages.close()
    end(fd)


def current_log() -> str:
    """Half of the logs have one writer, which may buffer."""
    return f"{GROUP}/logs/{int(now() / 15)}."


def append() -> None:
    path = current_log() + rng.choice(["shared", str(M)])
    fd, written = begin(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT), []
    for _ in turns(50):
        v = version() * MOUNTS + M
        size = rng.choice([rng.randint(16, 300)] * 20 + [rng.randint(300, 9000)] * 8 + [rng.randint(9000, 300000)])
        call("append", lambda: os.write(fd, blob(v, size)), lambda n: [n, os.lseek(fd, 0, os.SEEK_CUR)], path=path, v=v, size=size)
        written.append(v)
        if rng.random() < 0.2:
            sync(fd, written)
            written = []
        pause(0.08)
    end(fd)


def tail() -> None:
    path = current_log() + rng.choice(["shared", "shared", str(rng.choice(MEMBERS))])
    fd = call("open", lambda: os.open(path, os.O_RDONLY), expect=(errno.ENOENT,), path=path)
    if fd is None:
        return pause(0.1)
    fds.append(fd)
    at, how = 0, rng.choice(["read", "read", "sendfile"])
    for _ in turns(30):
        if rng.random() < 0.5:
            call("stat", lambda: os.stat(path), shape, path=path)
        get = (lambda: os.pread(fd, 8 << 20, at)) if how == "read" else (lambda: sent(fd, 8 << 20, at))
        at += len(call("tail", get, lambda d: [len(d), crc(d)], path=path, at=at, how=how))
        pause(0.15)
    end(fd)


def publish() -> None:
    """Replace one of a sequence of frames by a rename, in a striped directory."""
    v, path = version(), f"{GROUP}/frames/beauty{'abcd'[M]}.{rng.randint(1001, 1006)}.exr"
    draft = rng.choice([f"{GROUP}/frames", f"{GROUP}/drafts"]) + f"/part.{M}.{v}"
    fd = begin(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    data = blob(v, rng.choice([100, 5000, 70000, 200000, 200000, 1200000]))
    for at in range(0, len(data), 100000):
        call("write", lambda: os.write(fd, data[at : at + 100000]), int, path=draft)
    if rng.random() < 0.5:
        sync(fd, [])
    end(fd, finishes=draft)
    call("put", lambda: os.rename(draft, path), key=path, v=v, durable=True, old=draft, new=path)
    pause(1)


def play() -> None:
    """Read a sequence in order, which invites the mount to guess. Some frames are held open while they are replaced."""
    owner = rng.choice(MEMBERS)
    for frame in range(1001, 1007):
        path = f"{GROUP}/frames/beauty{'abcd'[owner]}.{frame}.exr"
        hold = rng.choice([0] * 11 + [1.5])

        def get() -> tuple:
            fd = os.open(path, os.O_RDONLY)
            try:
                time.sleep(hold)
                return slurp(fd), os.fstat(fd).st_nlink
            finally:
                os.close(fd)

        links = call("get", get, lambda r: [whole(r[0])], key=path, how="open", hold=hold, atomic=True)[1]
        if not links:
            note(id=f"{os.getpid()}.{count}", removed=True)
        pause(0.1)


def attributes() -> None:
    path, v = f"{GROUP}/attrs/{rng.choice(['dir', 'file'])}{M}", version()
    if rng.random() < 0.6:
        call("put", lambda: os.utime(path, ns=(v, v)), key=path + "#mtime", v=v, durable=True)
    else:
        call("put", lambda: os.setxattr(path, "user.v", b"%d" % v), key=path + "#xattr", v=v, durable=True)
    for _ in turns(40):
        path = f"{GROUP}/attrs/{rng.choice(['dir', 'file'])}{rng.choice(MEMBERS)}"
        if rng.random() < 0.7:
            call("get", lambda: os.stat(path).st_mtime_ns, lambda v: [v], key=path + "#mtime", how="stat", atomic=True)
        else:
            call("get", lambda: int(os.getxattr(path, "user.v")), lambda v: [v], key=path + "#xattr", how="xattr", atomic=True)
        pause(0.04)


made, serial, newest = [], [0], {}


def names() -> None:
    """Make and remove numbered names, and look for the next of another mount before and after it is there."""
    serial[0] += 1
    top = f"{GROUP}/{['plain', 'tiles'][serial[0] % 2]}"
    path, how = f"{top}/n{'abcd'[M]}.{serial[0]:05}", rng.choice(["file", "dir", "symlink"])
    make = {"file": lambda: os.mknod(path), "dir": lambda: os.mkdir(path), "symlink": lambda: os.symlink("x", path)}[how]
    call("make", make, path=path)
    made.append((path, how))
    if len(made) > 12:
        gone, how = made.pop(rng.randrange(6))
        call("remove", lambda: (os.rmdir if how == "dir" else os.unlink)(gone), path=gone)
    if rng.random() < 0.4:
        for name in call("list", lambda: os.listdir(top), list, path=top):
            newest[name[1]] = max(newest.get(name[1], 0), int(name[3:]))
    for _ in turns(6):
        owner = "abcd"[rng.choice(MEMBERS)]
        n = newest.get(owner, 0) + rng.choice([1, 1, 2, 0, -rng.randint(8, 16)])
        other = f"{GROUP}/{['plain', 'tiles'][n % 2]}/n{owner}.{n:05}"
        call("exists", lambda: os.lstat(other), shape, expect=(errno.ENOENT,), path=other)
        pause(0.08)


def race() -> None:
    tick = int(now() * 2) + 1
    time.sleep(max(0, tick / 2 - now()))
    path, mine = f"{GROUP}/races/{tick}", f"{GROUP}/drafts/race.{M}.{version()}"
    how = rng.choice(["excl", "mkdir", "link", "symlink", "noreplace"])

    def noreplace() -> None:
        if libc.renameat2(-100, mine.encode(), -100, path.encode(), 1):
            raise OSError(ctypes.get_errno(), "renameat2")

    if how in ("link", "noreplace"):
        call("mknod", lambda: os.mknod(mine))
    ways = dict(excl=lambda: os.close(os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY)), mkdir=lambda: os.mkdir(path),
                link=lambda: os.link(mine, path), symlink=lambda: os.symlink("x", path), noreplace=noreplace)
    call("race", ways[how], expect=(errno.EEXIST,), path=path, how=how)


def tokens() -> None:
    """Pass files and directories on between directories of different servers. Each name counts its renames."""
    here, there = (f"{GROUP}/t{n}" for n in rng.sample(range(3), 2))
    found = call("scan", lambda: os.listdir(here))
    if found:
        name = rng.choice(found)
        token, step = name.split(".")
        old, new = f"{here}/{name}", f"{there}/{token}.{int(step) + 1}"
        call("pass", lambda: os.rename(old, new), expect=(errno.ENOENT,), token=f"{GROUP}/{token}", step=int(step), old=old, new=new)
    pause(0.3)


def locks() -> None:
    how = rng.choice(["flock", "fcntl", "ofd"])
    path = f"{GROUP}/locks/{how}"
    fd = begin(path, os.O_RDWR)
    shared = rng.random() < 0.2

    def lock(on: bool) -> None:
        if how == "flock":
            return fcntl.flock(fd, (fcntl.LOCK_SH if shared else fcntl.LOCK_EX) if on else fcntl.LOCK_UN)
        kind = (fcntl.F_RDLCK if shared else fcntl.F_WRLCK) if on else fcntl.F_UNLCK
        fcntl.fcntl(fd, fcntl.F_SETLKW if how == "fcntl" else fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", kind, 0, 0, 100, 0))

    section = f"{M}.{version()}"
    call("lock", lambda: lock(True), path=path, section=section, shared=shared)
    n = int(call("count", lambda: os.pread(fd, 20, 0), int, path=path, section=section))
    pause(0.1)
    if not shared:
        call("raise", lambda: os.pwrite(fd, b"%20d" % (n + 1), 0), path=path, section=section, n=n + 1)
        call("sync", lambda: os.fsync(fd), how="fsync", covers=[], section=section)
    if rng.random() < 0.5:
        call("unlock", lambda: lock(False), section=section)
    end(fd, section=section)
    pause(0.6)


def tasks() -> None:
    """A task under `baton run` copies a frame with cp, from the mount or into it. Another mount then reads it."""
    v = version()
    path, source = f"{GROUP}/tasks/{M}.{v}", rng.choice([f"{RUN}/source", "source"])
    command = [BATON, "run", ROOT, "--", "sh", "-c", f"sleep 0.{rng.randint(0, 5)}; cp {source} {path}"]
    done = call("run", lambda: subprocess.run(command, capture_output=True, text=True), lambda r: [r.returncode, r.stderr[-300:]], path=path)
    if done.returncode:
        raise OSError(errno.EIO, "the task failed")
    other = rng.choice([m for m in (0, 1) if m != M])

    def get() -> bytes:
        os.stat(f"{RUN}/c/mnt/{other}/v")
        with open(f"{RUN}/c/mnt/{other}/v/{path}", "rb") as file:
            return file.read()

    call("result", get, whole, path=path, via=other)
    if rng.random() < 0.7:
        call("discard", lambda: os.unlink(path), path=path)
    pause(4)


def victim() -> None:
    """Have a lock, a synced append and a stream of unsynced ones when the fault comes, and try the old descriptors afterwards."""
    name = f"victims/{sys.argv[5]}"
    held, fd = begin(name + ".lock", os.O_RDWR | os.O_CREAT), begin(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    call("victim-lock", lambda: fcntl.flock(held, fcntl.LOCK_EX), path=name)
    try:
        for n in range(1 << 30):
            v = version() * MOUNTS + M
            call("append", lambda: os.write(fd, blob(v, 200)), lambda n: [n, os.lseek(fd, 0, os.SEEK_CUR)], path=name, v=v, size=200)
            if n == 0:
                call("sync", lambda: os.fsync(fd), how="fsync", covers=[v])
            if n == 20:
                print("ready", flush=True)
            if select.select([sys.stdin], [], [], 0.001 if n < 300 else 0.1)[0]:
                break
    except OSError:
        pass
    sys.stdin.readline()
    every = tuple(errno.errorcode)
    call("old-write", lambda: os.write(held, b"late"), expect=every, path=name)
    call("old-sync", lambda: os.fsync(fd), expect=every, path=name)
    for old in (held, fd):
        fds.remove(old)
        call("old-close", lambda: os.close(old), expect=every, path=name)
    os.chdir(ROOT)
    call("own-read", lambda: open(name, "rb").read(), len, expect=every, path=name)
    listed = subprocess.run([BATON, "losses", ROOT, "--json"], capture_output=True, text=True)
    call("losses", lambda: name in listed.stdout, bool, path=name)


def heir() -> None:
    name = f"victims/{sys.argv[5]}"
    fd = begin(name + ".lock", os.O_RDONLY)
    call("heir-lock", lambda: fcntl.flock(fd, fcntl.LOCK_EX), path=name)
    call("heir-read", lambda: open(name, "rb").read(), len, path=name)


def main() -> None:
    global opened
    while not stopping():
        try:
            opened = now()
            # While a mount is down, its path is an empty directory. So all paths are relative to the volume.
            call("enter", lambda: os.chdir(ROOT))
            globals()[LOAD]()
        except OSError:
            while fds:
                try:
                    os.close(fds.pop())
                except OSError:
                    pass
            time.sleep(0.3)
        if LOAD in ("victim", "heir"):
            return


main()
