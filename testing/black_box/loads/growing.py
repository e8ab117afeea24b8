"""Files that one mount lengthens. Each byte is a function of its place, so that any read can be checked."""

import errno, itertools, os, time
from collections.abc import Sequence

from black_box.linux import PAGE, kernels_size
from black_box.noise import difference, noise
from black_box.record import EXACT, LAZY, MAPPED, Record, SIZES, SYNCS, now
from black_box.recorder import Client, File
from black_box.shared import HOT

WAYS_TO_FOLLOW: list[Sequence[str]] = [*([it] for it in EXACT + LAZY + MAPPED + SIZES), *[EXACT + SIZES, EXACT + LAZY + MAPPED + SIZES] * 2]


def grower(client: Client, number: int) -> None:
    slot = client.mount * 2 + number
    for generation in client.steps(0.05):
        path, size = f"t/d{(slot + generation) % HOT}/grow.{slot}.{generation}", 0
        file, eager = File(client, client.mount, path), client.rng.choice((0.03, 0.3, 1))
        ways = client.rng.choice((["append"], ["wo"], ["rw"], ["append", "wo", "rw", "uring", "sendfile", "rwf-append", "sync"]))
        with client.op("create", file, key=path) as op:
            file.create("wo")
            os.fsync(file.fd("wo"))
        if "err" not in op:
            client.shared.growing[slot] = generation
        for step in client.steps(client.rng.choice((0.01, 0.05, 0.3))):
            if "err" in op or size > 900_000 or now() - file.since > 40 or step > 400:
                break
            length, how = client.rng.choice((1, 80, 80, 80, 700, PAGE - size % PAGE, 5000, 20_000)), client.rng.choice(ways)
            with client.op("put", file, key=path, val=size + length, how=how) as op:
                file.write(how, size, noise(path, size, length))
                size += length
            if "err" not in op and client.rng.random() < 0.3:
                op = client.look(file, "fstat", path, True)
            if "err" not in op and client.rng.random() < eager and not client.sync(file, client.rng.choice(SYNCS), key=path, val=size):
                break
        if size and not client.sync(file, "fsync", key=path, val=size) and file.life == client.shared.life[client.mount]:
            # A program that tries again through a new descriptor must not be told that lost writes are safe.
            opened = file.since
            file.close()
            with client.op("sync", None, key=path, val=size, how="fsync anew") as op:
                op["since"] = opened
                os.fsync(file.fd("wo"))
        file.close()


def follow(client: Client, file: File, path: str, how: str, seen: int, own: bool) -> Record:
    """Reads from near the end that was last seen, to the end."""
    offset = max(0, seen - client.rng.choice((0, 0, 1, 100, 5000)))
    with client.op("get", file, key=path, how=how, own=own) as op:
        # Such a file never shrinks, so a mapping that ends below this size has got SIGBUS, and has not met the end.
        size = kernels_size(file.fd(how[4:])) if how in MAPPED else 0
        data = file.read(how, offset, (2 << 20) - offset)
        if offset + len(data) < size:
            raise OSError(errno.EFAULT, "")
        data = data.rstrip(b"\0") if how in MAPPED else data
        op.update(val=offset + len(data), offset=offset)
        if data != noise(path, offset, len(data)):
            op["wrong"] = difference(noise(path, offset, len(data)), data)
    return op


def follower(client: Client, slot: int, choices: Sequence[Sequence[str]] = WAYS_TO_FOLLOW) -> None:
    """One way to look for each file, mostly, because a stat or an open could hide that another way is stale."""
    generation, file, own = -1, None, slot // 2 == client.mount
    for _ in client.steps(0.05):
        if client.shared.growing[slot] != generation and (not file or client.rng.random() < 0.1):
            if file:
                file.close()
            generation, seen = client.shared.growing[slot], 0
            file = File(client, client.mount, path := f"t/d{(slot + generation) % HOT}/grow.{slot}.{generation}")
            ways = client.rng.choice(choices)
        if file:
            how = client.rng.choice(ways)
            op = client.look(file, how, path, own) if how in SIZES else follow(client, file, path, how, seen, own)
            seen = op.get("val", 0)
            if "err" in op or file.life != client.shared.life[client.mount]:
                file.close()


def tailer(client: Client, slot: int, number: int) -> None:
    """Several processes of one mount stay at a growing file's end, by the calls that go by the kernel's size."""
    follower(
        client, slot, [["sendfile"], ["sendfile-rw"], ["splice"], ["splice-rw"], ["uring-rw"], ["map"], ["splice", "fstat", "sendfile-rw"]]
    )


def seeker(client: Client, slot: int) -> None:
    """`lseek` gives the kernel's size."""
    follower(client, slot, [["lseek"], ["lseek"], ["read"]])


def glimpser(client: Client, slot: int) -> None:
    """The size that Linux gives without asking the mount may be old, but must not go back."""
    generation, file = -1, None
    for _ in client.steps(0.05):
        if client.shared.growing[slot] != generation:
            if file:
                file.close()
            generation, seen = client.shared.growing[slot], 0
            file = File(client, client.mount, path := f"t/d{(slot + generation) % HOT}/grow.{slot}.{generation}")
        if file:
            with client.op("story", file, key=path, how="statx-cached", rule="B4 size") as op:
                if (size := file.size("statx-cached")[0]) < seen:
                    op["wrong"] = f"{size}, after {seen}"
                seen = size
            if "err" in op or file.life != client.shared.life[client.mount]:
                generation = -2


def heir(client: Client) -> None:
    """Nobody looks at its file, so a mount that dies nearly always loses some of it. It then asks the next mount for that file in every way."""
    rng, shared = client.rng, client.shared
    for generation in client.steps(0.05):
        path, size = f"t/d{generation % HOT}/grow.alone.{client.mount}.{generation}", 0
        file, is_synced = File(client, client.mount, path), rng.random() < 0.3
        with client.op("create", file, key=path) as op:
            os.fsync(file.create("wo"))
        for _ in itertools.islice(client.steps(0.02), 200) if "err" not in op else ():
            with client.op("put", file, key=path, val=size + 80, how="wo") as op:
                file.write("wo", size, noise(path, size, 80))
                size += 80
            # Some files are mostly whole, and must not be refused then.
            if "err" in op or is_synced and not client.sync(file, "fsync", key=path, val=size):
                break
        is_whole, life, deadline = size == 0 or client.sync(file, "fsync", key=path, val=size), file.life, now() + 10
        file.close()
        while not is_whole and life == shared.life[client.mount] and now() < deadline and not shared.stop.value:
            time.sleep(0.05)
        if size and life != shared.life[client.mount]:
            time.sleep(0.3)  # The judge takes no answer until a moment after the mount has started.
            ask_for(client, path)


def ask_for(client: Client, path: str) -> None:
    for how in client.rng.sample(ways := [*EXACT, *LAZY, *MAPPED, "fstat", "fsync", "link"], len(ways)):
        file = File(client, client.mount, path)
        if how == "fsync":
            with client.op("sync", file, key=path, how=how):
                os.fsync(file.fd("wo"))
        elif how == "link":
            with client.op("draft", file, key=path, how=how):
                os.link(file.path, file.path + ".link")
        elif how == "fstat":
            client.look(file, how, path, True)
        else:
            follow(client, file, path, how, 0, True)
        file.close()
