"""A tree that is changed by all mounts in turn, and compared with one on a local disk."""

import contextlib, errno, itertools, json, os, shutil, stat, tempfile, zlib
from collections.abc import Callable
from typing import Any, NamedTuple

from black_box.linux import rename2, syncfs
from black_box.noise import noise
from black_box.record import now
from black_box.recorder import Client, File


class Held(NamedTuple):
    """A file that stays open, on a mount and on the local disk."""

    file: File
    there: int
    here: int
    writes: int

    def close(self) -> None:
        for fd in (self.there, self.here):
            with contextlib.suppress(OSError):
                os.close(fd)


def write_and_sync(fd: int, data: bytes, offset: int) -> int:
    written = os.pwrite(fd, data, offset)
    os.fsync(fd)
    return written


def describe(path: str) -> str | dict[str, Any]:
    """All that can be seen of one name, in a form that is the same on a local disk."""
    try:
        info = os.lstat(path)
    except (FileNotFoundError, NotADirectoryError) as error:
        return errno.errorcode[error.errno]
    seen: dict[str, Any] = dict(mode=oct(info.st_mode), owner=(info.st_uid, info.st_gid))
    if stat.S_ISLNK(info.st_mode):
        return dict(seen, target=os.readlink(path), links=info.st_nlink)
    seen["xattrs"] = {name: os.getxattr(path, name).decode() for name in sorted(os.listxattr(path))}
    if stat.S_ISDIR(info.st_mode):
        return dict(seen, names=sorted(os.listdir(path)))
    with open(path, "rb", 0) as file:
        return dict(
            seen,
            links=info.st_nlink,
            size=info.st_size,
            crc=zlib.crc32(file.read()),
            mtime=info.st_mtime_ns if info.st_mtime_ns < 10**18 else "recent",
        )


def namer(client: Client, number: int) -> None:
    """Makes each call on a random mount and in a local directory, and compares what the other mounts then show."""
    rng, own = client.rng, 0o700 * client.shared.args.squashed

    def pick() -> str:
        return "/".join([f"d{rng.randrange(3)}"] + [rng.choice("abc") for _ in range(rng.choice((1, 1, 1, 2, 2, 3)))])

    def write(path: str, data: bytes) -> None:
        fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW | (os.O_EXCL if len(data) % 2 else os.O_TRUNC), 0o644)
        try:
            os.write(fd, data)
            if len(data) % 3:
                os.fsync(fd)
        finally:
            os.close(fd)

    def outcome(function: Callable[..., Any], *arguments: Any) -> Any:
        try:
            return function(*arguments)
        except OSError as error:
            if error.errno in (
                errno.EEXIST,
                errno.ENOENT,
                errno.ENOTDIR,
                errno.EISDIR,
                errno.ENOTEMPTY,
                errno.EINVAL,
                errno.EPERM,
                errno.ENODATA,
                errno.ELOOP,
            ):
                return errno.errorcode[error.errno]
            raise

    for generation in client.steps(0.05):
        top, local, began = f"t/names.{number}/{generation}", tempfile.mkdtemp(dir=client.shared.local), now()
        held: list[Held] = []
        trail: list[str] = []
        # By mount, when it last began a call.
        touched: dict[int, float] = {}
        with client.op("create", key=top) as op:
            for i in range(3):
                os.makedirs(f"{client.shared.mounts[client.mount]}/{top}/d{i}")
                os.mkdir(f"{local}/d{i}")
            client.shared.naming[number] = generation
        lives = list(client.shared.life)
        for step in itertools.islice(client.steps(0.01), 500):
            if "err" in op or "wrong" in op or lives != list(client.shared.life):
                break
            m, a, b, n = rng.randrange(client.count), pick(), pick(), rng.randrange(1, 30_000)
            fds: list[int] = []
            # What the call is given: the top of a tree, or a descriptor.
            there: str | int
            here: str | int
            calls: list[tuple[str, Callable[[Any], object]]] = (
                [("write", lambda r: write(f"{r}/{a}", noise(step, 0, n)))] * 3
                + [("mkdir", lambda r: os.mkdir(f"{r}/{a}"))] * 2
                + [("rename", lambda r: rename2(f"{r}/{a}", f"{r}/{b}", (0, 0, 1, 2)[n % 4]))] * 4
                + [("link", lambda r: os.link(f"{r}/{a}", f"{r}/{b}", follow_symlinks=False))] * 2
                + [
                    ("unlink", lambda r: os.unlink(f"{r}/{a}")),
                    ("rmdir", lambda r: os.rmdir(f"{r}/{a}")),
                    ("symlink", lambda r: os.symlink(f"nowhere{n}/x", f"{r}/{a}") if n % 4 == 0 else os.unlink(f"{r}/{a}")),
                    ("chmod", lambda r: os.chmod(f"{r}/{a}", n % 0o1000 | own)),
                    ("chown", lambda r: os.chown(f"{r}/{a}", n, n + 1, follow_symlinks=False)),
                    ("setxattr", lambda r: os.setxattr(f"{r}/{a}", f"user.{n % 2}", b"%d" % n)),
                    ("removexattr", lambda r: os.removexattr(f"{r}/{a}", f"user.{n % 2}")),
                    ("utimensat", lambda r: os.utime(f"{r}/{a}", ns=(n, n * 10**9 + n))),
                    ("truncate", lambda r: os.truncate(f"{r}/{a}", n)),
                ]
            )
            name, call = rng.choice(calls)
            file = File(client, m, top)
            if held and rng.random() < 0.25:
                file, there, here, writes = rng.choice(held)
                calls = [
                    ("held read", lambda fd: zlib.crc32(os.pread(fd, 1 << 16, 0))),
                    ("held stat", lambda fd: [(it := os.fstat(fd)).st_size, it.st_nlink, it.st_mode]),
                    ("held chmod", lambda fd: os.fchmod(fd, n % 0o1000 | own)),
                    *[("held write", lambda fd: write_and_sync(fd, noise(step, 0, 50), n))] * writes,
                ]
                name, call = rng.choice(calls)
            else:
                there, here = file.path, local
                if rng.random() < 0.15 and os.path.isfile(f"{local}/{a}"):
                    name, writes = "open", rng.randrange(2)
                    call = lambda r: fds.append(os.open(f"{r}/{a}", os.O_RDWR if writes else os.O_RDONLY))
            with client.op("compare", file, key=f"{top}/{a}", how=name, name=True, unsynced=list(touched.items()), began=began) as op:
                want = outcome(call, here)
                trail = trail[-5:] + [f"{name} {a} {b} {n} on {file.mount}: {want}"] if want is None or "held" in name else trail
                if (got := outcome(call, there)) != want:
                    op.update(wrong=f"{got} for {want}", trail=trail)
                if len(fds) == 2:
                    held.append(Held(file, fds[1], fds[0], writes))
            touched[file.mount] = op["t0"]
            if len(held) > 5:
                held.pop(rng.randrange(6)).close()
            for path in rng.sample([a, a, b, os.path.dirname(a), os.path.dirname(b), pick()], 2):
                if "err" not in op and "wrong" not in op:
                    file = File(client, rng.randrange(client.count), top)
                    with client.op(
                        "compare", file, key=f"{top}/{path}", how="describe", name=True, unsynced=list(touched.items()), began=began
                    ) as op:
                        if (got := outcome(describe, f"{file.path}/{path}")) != (want := outcome(describe, f"{local}/{path}")):
                            op.update(wrong=f"{got} for {want}", trail=trail)
        else:
            for m in range(client.count):
                if "err" not in op and "wrong" not in op:
                    with client.op("sync", File(client, m, top), how="syncfs", of=top) as op:
                        op["since"], fd = began, os.open(client.shared.mounts[m], os.O_RDONLY)
                        try:
                            syncfs(fd)
                        finally:
                            os.close(fd)
            if "err" not in op and "wrong" not in op and lives == list(client.shared.life):
                client.note("expect", key=top, crc=tree(local), began=began)
        for file_held in held:
            file_held.close()
        shutil.rmtree(local)


def tree(top: str) -> int:
    paths = sorted(f"{folder}/{name}"[len(top) :] for folder, folders, files in os.walk(top) for name in folders + files)
    return zlib.crc32(json.dumps([(path, describe(top + path)) for path in paths]).encode())
