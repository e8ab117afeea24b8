"""Files that are published by a rename from another directory, and names for which all mounts race."""

import contextlib, errno, os, re, shutil, threading, time
from collections.abc import Callable

from black_box.linux import rename2, syncfs, syscall
from black_box.noise import noise
from black_box.record import now
from black_box.recorder import Client, File
from black_box.shared import HOT


def publisher(client: Client) -> None:
    root, key = client.shared.mounts[client.mount], f"t/d{client.mount % HOT}/published.{client.mount}"
    for version in client.steps(0.1):
        version, path = version + 1, f"t/d{client.rng.randrange(HOT)}/draft.{client.mount}.{version}"
        file, length, how = (
            File(client, client.mount, path),
            client.rng.choice((100, 9000, 100_000)),
            client.rng.choice(("rename", "exchange", "link")),
        )
        with client.op("draft", file, key=path) as op:
            file.create("wo")
            file.write("wo", 0, b"%9d %9d " % (version, length) + noise(version, 0, length))
            if client.rng.random() < 0.7:  # A rename also waits for the writes.
                os.fsync(file.fd("wo"))
        if "err" not in op:
            with client.op("put", file, key=key, val=version, how=how, name=True) as op:
                if how == "link":
                    os.link(file.path, other := f"{root}/t/d{client.rng.randrange(HOT)}/link.{client.mount}.{version}")
                rename2(other if how == "link" else file.path, f"{root}/{key}", 2 * (how == "exchange"))
        if "err" not in op and client.rng.random() < 0.3:
            client.sync(file, "syncfs", key=key, val=version)
        file.close()
        with contextlib.suppress(OSError):
            os.unlink(file.path)


def read_published(client: Client, writer: int) -> None:
    key = f"t/d{writer % HOT}/published.{writer}"
    with (
        client.op("get", key=key, how="reopen", own=writer == client.mount, name=True) as op,
        open(f"{client.shared.mounts[client.mount]}/{key}", "rb", 0) as file,
    ):
        time.sleep(client.rng.choice((0, 0, 0, 0.3)))  # It may be replaced meanwhile.
        data = file.read()
        if (match := re.match(rb" *(\d+) +(\d+) ", data)) and data[20:] == noise(int(match[1]), 0, int(match[2])):
            op["val"] = int(match[1])
        else:
            op["wrong"] = f"{len(data)} bytes that are no whole version: {data[:20]!r}"


def subscriber(client: Client) -> None:
    for _ in client.steps(0.04):
        read_published(client, client.rng.randrange(client.count))


def racer(client: Client) -> None:
    root = client.shared.mounts[client.mount]
    for _ in client.steps(0):
        tick = int(now() * 5) + 1
        kind, path = ("create", "mkdir", "link", "symlink", "noreplace")[tick % 5], f"t/d{tick % HOT}/race/{tick}"
        with client.op("draft") as op:
            if kind in ("link", "noreplace"):
                os.mknod(own := f"{root}/t/d{client.rng.randrange(HOT)}/race/own.{tick}.{client.mount}")
        time.sleep(max(0, tick / 5 - now()))
        if "err" not in op:
            with client.op("race", key=path, how=kind) as race:
                race["since"], target = op["t0"], f"{root}/{path}"
                ways: dict[str, Callable[[], None]] = {
                    "create": lambda: os.close(os.open(target, os.O_CREAT | os.O_EXCL | os.O_WRONLY)),
                    "mkdir": lambda: os.mkdir(target),
                    "link": lambda: os.link(own, target),
                    "symlink": lambda: os.symlink("x", target),
                    "noreplace": lambda: rename2(own, target, 1),
                }
                ways[kind]()


def claimer(client: Client) -> None:
    """Several mounts make the same rename at once. Only one can move the file or directory, and every exchange counts."""
    rng = client.rng
    for step in client.steps(0.03):
        how = rng.choice(("file", "linked file", "replace", "directory", "exchange"))
        job, taken = (f"d{rng.randrange(HOT)}/{name}.{client.mount}.{step}" for name in ("job", "taken"))
        tops = [File(client, m, "t") for m in rng.sample(range(client.count), rng.randrange(2, client.count + 1))]
        first, ops, start = tops[0], [], threading.Barrier(len(tops))

        def claim(top: File, has_looked: bool, lag: float) -> None:
            with client.op("draft", top, key=job, how="stat") as looked:
                top.fd()
                if has_looked:
                    os.stat(job, dir_fd=top.fd())
            start.wait()
            time.sleep(lag)
            op = looked
            if "err" not in looked:
                with client.op("draft", top, key=job, how="rename") as op, contextlib.suppress(FileNotFoundError):
                    syscall(316, top.fd(), job.encode(), top.fd(), taken.encode(), 2 * (how == "exchange"))
                    op["won"] = True
            ops.append(op)

        with client.op("create", first, key=job) as op:
            if how == "directory":
                os.mkdir(job, dir_fd=first.fd())
            else:
                os.mknod(job, dir_fd=first.fd())
            if how == "linked file":
                os.link(job, job + ".link", src_dir_fd=first.fd(), dst_dir_fd=first.fd())
            if how in ("replace", "exchange"):
                os.mknod(taken, dir_fd=first.fd())
            inode = os.stat(job, dir_fd=first.fd()).st_ino
            os.fsync(fd := os.open(job, os.O_RDONLY, dir_fd=first.fd()))
            os.close(fd)
        if "err" not in op:
            with client.op("sync", first, of=job, how="syncfs") as op:
                syncfs(first.fd())
        if "err" not in op:
            rivals = [
                threading.Thread(target=claim, args=(top, rng.random() < 0.5, rng.random() * rng.choice((0, 0.002, 0.02)))) for top in tops
            ]
            for it in rivals:
                it.start()
            for it in rivals:
                it.join()
        if ops and not any("err" in it for it in ops):
            with client.op("story", first, key=job, how=how, rule="D33 renames") as op:
                winners, has_moved = [it["m"] for it in ops if "won" in it], os.stat(taken, dir_fd=first.fd()).st_ino == inode
                if len(winners) != (len(tops) if how == "exchange" else 1) or has_moved != len(winners) % 2:
                    op["wrong"] = f"of {len(tops)} mounts, {winners} succeeded, and it has its {'new' if has_moved else 'old'} name"
        for top in tops:
            top.close()


def tangler(client: Client) -> None:
    """All mounts rename, link and remove the same few names at once. Any answer of a local disk will do, if it comes in time."""
    rng, root = client.rng, client.shared.mounts[client.mount]
    lawful = (errno.ENOENT, errno.EEXIST, errno.ENOTEMPTY, errno.EINVAL, errno.ENOTDIR, errno.EISDIR, errno.EPERM)
    for step in client.steps(0.02):
        a, b = (f"{root}/t/d{rng.randrange(HOT)}/tangle/" + rng.choice(("f", "f", "d", "d/f", "d/d")) for _ in range(2))
        own = f"{root}/t/d{rng.randrange(HOT)}/tangle/{client.mount}.{step}"

        def replace() -> None:
            os.mknod(own)
            os.rename(own, b)

        def rename_late() -> None:
            """Into a directory that another mount removes meanwhile."""
            os.mknod(own)
            os.mkdir(own + ".doomed")
            fd = os.open(own + ".doomed", os.O_RDONLY)
            try:
                client.shared.doomed[client.mount].value = own[len(root) :].encode()
                time.sleep(0.3)
                os.rename(own, "f", dst_dir_fd=fd)
            finally:
                os.close(fd)

        def remove() -> None:
            if os.path.isdir(a):
                shutil.rmtree(a, ignore_errors=True)
            else:
                os.unlink(a)

        how, call = rng.choices(
            [
                ("make", lambda: os.mkdir(a) if a.endswith("d") else os.mknod(a)),
                ("link", lambda: os.link(a, b)),
                ("replace", replace),
                ("remove", remove),
                ("rename", lambda: rename2(a, b, rng.choice((0, 0, 1, 2)))),
                ("rmdir", lambda: os.rmdir(f"{root}{rng.choice(client.shared.doomed).value.decode()}.doomed")),
                ("rename late", rename_late),
            ],
            (3, 3, 3, 3, 3, 4, 0.4),
        )[0]
        with client.op("draft", key=f"{a[len(root) :]} {b[len(root) :]}", how=how):
            try:
                call()
            except OSError as error:
                if error.errno not in lawful:
                    raise
