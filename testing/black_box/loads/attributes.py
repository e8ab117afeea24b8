"""Links, modes, owners and times."""

import contextlib, errno, os, threading, time
from collections.abc import Callable
from typing import Any

from black_box.linux import libc
from black_box.loads.slots import all_slots
from black_box.record import now
from black_box.recorder import Client, File
from black_box.shared import ARTIST, HOT


def linker(client: Client) -> None:
    """A file that keeps its first name gets and loses a second, on its own mount and on others, while it is used."""
    rng, key = client.rng, f"t/d{client.mount % HOT}/linked.{client.mount}"
    for step in client.steps(0.01):
        first, second = (File(client, rng.choice((client.mount, client.mount, rng.randrange(client.count))), key) for _ in range(2))
        other = f"t/d{rng.randrange(HOT)}/second.{client.mount}.{step}"
        with client.op("story", first, key=key, how="link", rule="D4 names") as op:
            try:
                os.link(first.path, path := f"{client.shared.mounts[first.mount]}/{other}")
                while rng.random() < 0.9 and now() < op["t0"] + 0.1:
                    os.unlink(path)
                    os.link(first.path, path)
            except FileNotFoundError:
                op["wrong"] = "ENOENT for a file that nobody has removed"
        if "err" not in op and "wrong" not in op:
            with client.op("story", second, key=key, how="unlink", rule="D4 names") as op:
                before, path = os.stat(second.path).st_nlink, f"{client.shared.mounts[second.mount]}/{other}"
                if rng.random() < 0.7:
                    os.unlink(path)
                else:
                    os.mknod(path + ".new")
                    os.rename(path + ".new", path)
                if (after := os.stat(second.path).st_nlink) != before - 1 or not after:
                    op["wrong"] = f"{before} links before one was removed, and {after} after"


def fidget(client: Client, owner: int, writes: bool) -> None:
    """Keeps answers about that file on their way."""
    file = File(client, client.mount, path := f"t/d{owner % HOT}/linked.{owner}")
    for _ in client.steps(0.03):
        with client.op("draft", file, key=path, how="write" if writes else "read") as op:
            while now() < op["t0"] + 0.005:
                if writes:
                    file.write("wo", client.rng.randrange(9000), b"x")
                else:
                    file.read("read", 0, 100)
                    os.fstat(file.fd())
        if "err" in op or file.life != client.shared.life[client.mount]:
            file.close()


def meddler(client: Client) -> None:
    """Changes nothing but the attributes and the links of files that the other loads write, map and measure."""
    rng = client.rng
    for step in client.steps(0.02):
        slot = rng.randrange(len(client.shared.growing))
        generation, how = client.shared.growing[slot], rng.choice(("chmod", "setxattr", "link"))
        is_growing = generation >= 0 and rng.random() < 0.5
        file = File(
            client,
            client.mount,
            key := f"t/d{(slot + generation) % HOT}/grow.{slot}.{generation}" if is_growing else rng.choice(all_slots(client.count)).path,
        )
        with client.op("draft", file, key=key, how=how) as op:
            if how == "link":
                op["into"] = f"t/d{rng.randrange(HOT)}"
                os.link(file.path, other := f"{client.shared.mounts[client.mount]}/{op['into']}/meddled.{client.mount}.{step}")
                op["linked"] = True
                os.unlink(other)
            else:
                if how == "chmod":
                    os.chmod(file.path, rng.choice((0o644, 0o664)))
                else:
                    os.setxattr(file.path, "user.step", b"%d" % step)


def dater(client: Client) -> None:
    """The times that a write has given a file must not change when it is committed."""
    rng = client.rng
    for step in client.steps(0.05) if not client.shared.args.wrong_clocks else ():
        file, other = (
            File(client, m, key := f"t/d{step % HOT}/dated.{client.mount}.{step % 20}") for m in (client.mount, rng.randrange(client.count))
        )
        with client.op("draft", file, key=key, how="write") as written:
            os.write(file.create("wo", 0), b"x" * rng.choice((1, 9000)))
            if rng.random() < 0.5:
                file.close()
            before = os.stat(file.path)
        time.sleep(rng.choice((0, 0, 0.05, 1.2)))
        with client.op("draft", file, key=key, how="open") as op:
            if "err" not in written:
                file.fd("wo")
        if "err" not in written and "err" not in op and client.sync(file, "fsync", of=key) and now() < written["t0"] + 4:
            with client.op("story", other, key=key, how="stat", rule="D45 times", unsynced=[(client.mount, written["t0"])]) as op:
                after = os.stat(other.path)
                if any(moves := (after.st_mtime_ns - before.st_mtime_ns, after.st_ctime_ns - before.st_ctime_ns)):
                    op["wrong"] = "with no write, mtime moved by %d ns and ctime by %d" % moves
        file.close()


def giver(client: Client) -> None:
    """Root gives a file in a sticky directory to one user and then to another. Once that has returned, only the second has an owner's rights."""
    rng = client.rng

    def attempt(user: int, call: Callable[..., Any]) -> str:
        libc.setfsuid(user)  # It holds for this thread alone.
        try:
            return call() or "done"
        except PermissionError as error:
            return errno.errorcode[error.errno]
        finally:
            libc.setfsuid(0)

    for step in client.steps(0.05) if not client.shared.args.squashed else ():
        key = f"t/d{rng.randrange(HOT)}/sticky/{client.mount}.{step}"
        roots, theirs = File(client, client.mount, key), File(client, rng.randrange(client.count), key)
        how, call = rng.choice(
            [
                ("chmod", lambda: os.chmod(theirs.path, 0o666)),
                ("fchmod", lambda: os.fchmod(theirs.fd(), 0o666)),
                ("utimensat", lambda: os.utime(theirs.path, (1, 1))),
                ("unlink", lambda: os.unlink(theirs.path)),
                ("rename", lambda: os.rename(theirs.path, theirs.path + ".moved")),
            ]
        )
        with client.op("create", roots, key=key) as op:
            os.fchown(roots.create("wo"), *[ARTIST * (how != "unlink")] * 2)
            os.fsync(roots.fd("wo"))
        if "err" not in op:
            with client.op("draft", theirs, key=key) as op:
                if how == "fchmod":
                    os.fstat(theirs.fd())
                else:
                    os.stat(theirs.path)
        if "err" not in op and how == "unlink":

            def remove() -> None:
                with contextlib.suppress(OSError):
                    while attempt(ARTIST, call) != "done" and not over.is_set():
                        time.sleep(0.0002)

            over = threading.Event()
            (rival := threading.Thread(target=remove)).start()
            with client.op("draft", roots, key=key, how="chown") as op:
                os.fchown(roots.fd("wo"), ARTIST, ARTIST)
                time.sleep(rng.random() * 0.001)
                os.fchown(roots.fd("wo"), ARTIST + 1, ARTIST + 1)
                op["named"] = os.fstat(roots.fd("wo")).st_nlink
            over.set()
            rival.join()
            if named := op.get("named"):
                with client.op("story", roots, key=key, how="unlink", rule="D44 owners") as op:
                    if not os.fstat(roots.fd("wo")).st_nlink:
                        op["wrong"] = f"its former owner removed it on mount {theirs.mount}, after chown had returned"
            op = op if named else {"err": 1}
        elif "err" not in op:
            with client.op("draft", roots, key=key, how="chown") as op:
                os.fchown(roots.fd("wo"), ARTIST + 1, ARTIST + 1)
        for user, want in ((ARTIST, "EPERM"), (ARTIST + 1, "done"))[rng.randrange(2) :]:
            if "err" not in op and "wrong" not in op:
                with client.op("story", theirs, key=key, how=how, rule="D44 owners") as op:
                    if (got := attempt(user, call)) != want:
                        op["wrong"] = f"{got} for its {'former' if user == ARTIST else 'new'} owner"
        roots.close()
        theirs.close()
