"""Locks: what they guard, and when they pass on."""

import fcntl, itertools, os, signal, time

from black_box.linux import is_free, libc, lock
from black_box.noise import noise
from black_box.record import Record, now
from black_box.recorder import Client, File
from black_box.shared import HOT

# The kinds of lock that guard a file, each with the way in which its holder reaches that.
GUARDS = (("fcntl", "descriptor"), ("ofd", "descriptor"), ("flock", "path"), ("fcntl", "path"))
BYTE_GUARD = ("byte", "path")


def locker(client: Client, kind: str, converts: bool = False) -> None:
    file = File(client, client.mount, path := f"t/d{len(kind) % HOT}/counter.{kind}")
    for _ in client.steps(0.08):
        with client.op("section", file, key=path) as op:
            if converts:
                fcntl.flock(file.fd("rw"), fcntl.LOCK_SH)
                time.sleep(client.rng.random() * 0.1)
            lock(file.fd("rw"), kind, True)
            op.update(locked=now(), how=(how := client.rng.choice(("read-rw", "read-rw", "uring-rw", "sendfile-rw"))))
            op["val"] = int(file.read(how, 0, 20) or 0)
            time.sleep(client.rng.choice((0, 0, 0.01, 0.2)))
            file.write("rw", 0, b"%020d" % (op["val"] + 1))
            op["written"] = now()
            os.fsync(file.fd("rw"))
            op["done"] = now()
            if client.rng.random() < 0.8:
                lock(file.fd("rw"), kind, False)
            else:
                file.close()
        if "err" in op:
            file.close()


def guard(client: Client, kind: str, way: str) -> None:
    """A lock on one file guards a file of another directory. Its holder goes on changing that, whatever it is told."""
    rng, name = client.rng, f"guarded.{kind}.{way}"
    key, place = f"t/d{len(kind) % HOT}/lock.{kind}.{way}", f"t/d{(len(kind) + 1) % HOT}"
    for section in client.steps(0.02):
        data, door, folder = (
            File(client, client.mount, f"{place}/{name}"),
            File(client, client.mount, key),
            File(client, client.mount, place),
        )
        token, told = f"{client.name} {section}".encode().ljust(64), False

        def put(path: str, flags: int) -> None:
            fd = os.open(path, os.O_WRONLY | flags, 0o644, dir_fd=folder.fd())
            try:
                os.write(fd, token)
                os.fsync(fd)
            finally:
                os.close(fd)

        with client.op("take", data, key=key) as taken:
            # Names are reached from a descriptor, so that none leads into the mount that replaces a dead one.
            folder.fd()
            if way == "descriptor":
                data.fd("rw")
                data.fd("sync")
            lock(door.fd("rw"), kind, True)
        until = now() + rng.choice((0.1, 0.5, 2))
        while "err" not in taken and now() < until and not client.shared.stop.value:
            how = rng.choice(("rw", "sync", "store") if way == "descriptor" else ("rename", "rewrite"))
            with client.op("guarded", data, key=key, how=how, way=way, asked=taken["t0"], locked=taken["t1"]) as op:
                if way == "descriptor":
                    data.write(how, 0, token)
                    data.sync("msync" if how == "store" else "fsync")
                elif how == "rename":
                    put(draft := f"{name}.{client.mount}", os.O_CREAT | os.O_TRUNC)
                    os.rename(draft, name, src_dir_fd=folder.fd(), dst_dir_fd=folder.fd())
                else:
                    put(name, 0)
            time.sleep(rng.random() * 0.1)
            if "err" not in op:
                with client.op("intact", data, key=key, how="reopen", way=way, asked=taken["t0"]) as check:
                    if (got := data.read("reopen", 0, 64)) != token:
                        check["wrong"] = f"it had written {token.strip()!r} under the lock, and read {got.strip()!r}"
            if not told and ("err" in op or now() - op["t0"] > 1):
                until, told = now() + 0.5, True
                if kind == "byte":
                    # It goes on to its next job, whose lock must not stand in for one that it has lost.
                    with client.op("take", data, key=f"{key}+{client.mount}"):
                        lock(door.create("wo", 0), kind, True, start=1 + client.mount)
        for file in (data, folder, door):
            file.close()


def slayer(client: Client) -> None:
    """A process changes a file under a lock until it is killed. Its successor must find the file at rest."""
    rng, key, name = client.rng, f"t/d{client.mount % HOT}/lock.slain.{client.mount}", f"t/d{(client.mount + 1) % HOT}/slain.{client.mount}"
    for step in client.steps(0.05):
        kind, how, began = rng.choice(("fcntl", "flock", "ofd")), rng.choice(("rename", "truncate", "wo", "append", "sync")), now()
        if not (victim := os.fork()):
            try:
                libc.prctl(1, signal.SIGKILL)
                lock(File(client, client.mount, key).fd("rw"), kind, True)
                file, draft = File(client, client.mount, name), File(client, client.mount, f"{key}.{step}")
                for turn in itertools.count(1):
                    if how == "rename":
                        os.write(draft.create("wo"), noise(step, turn, 20))
                        draft.close()
                        os.rename(draft.path, file.path)
                    else:
                        if how == "truncate":
                            os.truncate(file.path, turn % 99)
                        else:
                            file.write(how, 0, noise(step, turn, 20))
                    time.sleep(0.002)
            finally:
                os._exit(0)
        time.sleep(rng.random() * 0.3)
        os.kill(victim, signal.SIGKILL)
        os.waitpid(victim, 0)
        door, file = (File(client, m := rng.randrange(client.count), key), File(client, m, name))
        with client.op("take", door, key=key) as op:
            lock(door.fd("rw"), kind, True)
        if "err" not in op:
            with client.op("draft", file, key=name, how="reopen") as op:
                first = file.read("reopen", 0, 1 << 20)
            time.sleep(rng.choice((0.05, 0.3, 1)))
        if "err" not in op:
            with client.op("story", file, key=name, how="reopen", rule="D37 locks", unsynced=[(client.mount, began)]) as op:
                if file.read("reopen", 0, 1 << 20) != first:
                    op["wrong"] = f"a killed holder's {how} on mount {client.mount} was made after its {kind} lock had passed on"
        door.close()


def passer(client: Client) -> None:
    """A lock refuses another mount until it is given up, by any of the ways to do that, and not for a moment longer."""
    rng, key = client.rng, f"t/d{client.mount % HOT}/passed.{client.mount}"
    for _ in client.steps(0.03):
        holder, rival = (File(client, m, key) for m in rng.sample(range(client.count), 2))
        kind, began = rng.choice(("fcntl", "flock", "ofd")), now()
        way = rng.choice(("unlock", "close", "close of another descriptor"))
        with client.op("take", holder, key=key) as op:
            holder.create("", 0)
            lock(holder.fd("rw"), kind, True)

        def ask(free: bool, when: str) -> Record:
            with client.op("story", rival, key=key, how=kind, rule="D37 locks", unsynced=[(holder.mount, began)], needs_log=True) as op:
                op["holds_lock"] = dict(m=holder.mount, since=began)
                fd = rival.fd("rw")
                del op["holds_lock"]  # It excuses only the `open`.
                if is_free(fd, kind) != free:
                    op["wrong"] = f"it was {'refused' if free else 'granted'} {when} on mount {holder.mount}"
            return op

        is_taken = "err" not in op
        op = ask(False, "while it was held") if is_taken else op
        if "err" not in op and "wrong" not in op:
            with client.op("draft", holder, key=key, how=way) as op:
                if way == "unlock":
                    lock(holder.fd("rw"), kind, False)
                else:
                    os.close(holder.fds.pop("rw" if way == "close" else ""))
            if "err" not in op:
                ask(kind == "fcntl" or way in ("unlock", "close"), f"after a {way}")
        rival.close()
        holder.close()
        if is_taken:
            client.note("held", key=key, m=holder.mount, t0=began)
