"""One program that goes from mount to mount with one file, so that every answer has exactly one right value."""

import contextlib, errno, itertools, os, zlib

from black_box.linux import PAGE, syscall
from black_box.noise import difference, noise
from black_box.record import EXACT, LAZY, MAPPED, SIZES, SYNCS, now
from black_box.recorder import Client, File
from black_box.shared import HOT


def change_bytes(client: Client, file: File, model: bytearray, limit: int, name: str, synced: bool) -> tuple[str, bool]:
    """Returns what it did, and whether that must raise mtime."""
    rng, size = client.rng, len(model)
    how = rng.choice(
        (
            "wo",
            "rw",
            "sync",
            "uring",
            "sendfile",
            "append",
            "rwf-append",
            "store",
            "store",
            "ftruncate",
            "truncate",
            "punch",
            "zero",
            "allocate",
            "copy",
            "o_trunc",
        )
    )
    offset = rng.choice((rng.randrange(limit), rng.randrange(size + 1), size, size // PAGE * PAGE))
    length = min(rng.choice((1, 100, PAGE, 9000, limit // 3)), 400_000)
    if how in ("append", "rwf-append"):
        offset, how = size, how if size < limit else "ftruncate"
    if how in ("store", "copy") and not size:
        how = "wo"
    if how in ("ftruncate", "truncate", "o_trunc"):
        offset = 0 if how == "o_trunc" else offset % limit
        if how == "o_trunc":
            os.close(os.open(file.path, os.O_WRONLY | os.O_TRUNC))
        else:
            os.truncate(file.fd("wo") if how == "ftruncate" else file.path, offset)
        model[:] = model[:offset].ljust(offset, b"\0")
        return f"{how} {offset}", offset != size and not client.shared.args.wrong_clocks
    offset = min(offset, limit) if "append" not in how else offset
    data = noise(name, 0, length)
    if how == "store":
        offset = rng.randrange(size)
        data = data[: size - offset]
        if not synced:  # semantics.md asks for this after another mount's unsynced append.
            os.fstat(file.fd("rw"))
        file.write(how, offset, data)
        file.sync("msync")
    elif how == "copy":
        start = rng.randrange(size)
        data, offset = bytes(model[start : start + length]), size if size < limit else 0
        data = data if offset else data[:start]
        if not synced:
            os.fstat(file.fd("rw"))
        if data and client.in_parts(
            lambda at: os.copy_file_range(file.fd("rw"), file.fd("rw"), len(data) - at, start + at, offset + at), len(data)
        ) != len(data):
            raise OSError(errno.EMSGSIZE, "a short copy")
    elif how in ("punch", "zero", "allocate"):
        syscall(285, file.fd("wo"), {"punch": 3, "zero": 16, "allocate": 0}[how], offset, length)
        data = (
            bytes(model[offset : offset + length]).ljust(length, b"\0")
            if how == "allocate"
            else bytes(length if how == "zero" else max(0, min(length, size - offset)))
        )
    else:
        file.write(how, offset, data)
    if data:
        model[:] = model.ljust(offset, b"\0")
        model[offset : offset + len(data)] = data
    return f"{how} {offset}+{len(data)}", how in ("wo", "rw", "sync", "uring", "sendfile", "append", "rwf-append")


def wanderer(client: Client, number: int) -> None:
    rng = client.rng
    for generation in client.steps(0.05):
        path, model, limit = (
            f"t/d{rng.randrange(HOT)}/wander.{number}.{generation}",
            bytearray(),
            rng.choice((6000, 20_000, 70_000, 70_000, 600_000)),
        )
        files, eager = [File(client, m, path) for m in range(client.count)], rng.choice((0.3, 1))
        # By mount, when it began its first change that is not synced.
        unsynced: dict[int, float] = {}
        trail: list[str] = []
        ways = [rng.choice([[it] for it in EXACT + LAZY + MAPPED] + [EXACT + LAZY + MAPPED + SIZES + ("holes",)] * 9) for _ in files]
        began, mtime, raised = now(), 0, False
        with client.op("create", files[0], key=path) as op:
            os.fsync(files[0].create("wo"))
        for step in itertools.islice(client.steps(0.01), 150):
            if "err" in op or "wrong" in op or any(it.life != client.shared.life[it.mount] for it in files):
                break
            file = rng.choice(files)
            with client.op("change", file, key=path, unsynced=list(unsynced.items()), began=began) as op:
                op["how"], raises = change_bytes(client, file, model, limit, f"{path} {step}", not unsynced)
                raised |= raises
                trail = trail[-5:] + [f"{op['how']} on {file.mount}"]
                unsynced.setdefault(file.mount, op["t0"])
            if "err" not in op and rng.random() < eager:
                with contextlib.suppress(OSError):
                    file.fd("wo")
                if "wo" not in file.fds or not client.sync(file, how := rng.choice(SYNCS), of=path):
                    op = {"err": 1}
                    break
                trail[-1] += ", " + how
                del unsynced[file.mount]
            for _ in range(rng.randrange(4) * ("err" not in op)):
                file = rng.choice(files)
                if (how := rng.choice(ways[file.mount])) in LAZY + MAPPED and set(unsynced) - {file.mount}:
                    continue
                with client.op("compare", file, key=path, how=how, unsynced=list(unsynced.items()), began=began, size=len(model)) as op:
                    if how in SIZES:
                        size, new = file.size(how)
                        if size != len(model) or (new is not None and new < mtime + raised):
                            op["wrong"] = (
                                f"size {size} for {len(model)}" if size != len(model) else f"mtime changed by {(new or 0) - mtime} ns"
                            )
                            op["times"] = size == len(model)
                        if new is not None:
                            mtime, raised = new, False
                    elif how == "holes":
                        if (first := len(model) - len(model.lstrip(b"\0"))) < len(model) and (
                            at := os.lseek(file.fd(), 0, os.SEEK_DATA)
                        ) > first:
                            op["wrong"] = f"SEEK_DATA gave {at}, but there is data at {first}"
                    else:
                        want = bytes(model).ljust(-(-len(model) // PAGE) * PAGE if how in MAPPED else 0, b"\0")
                        if (got := file.read(how, 0, len(want) + 2 * PAGE)) != want:
                            op.update(wrong=difference(want, got), short=want.startswith(got))
                    if "wrong" in op:
                        op["trail"] = trail
                if "err" in op or "wrong" in op:
                    break
            if rng.random() < 0.1:
                rng.choice(files).close()
        else:
            if "err" not in op and "wrong" not in op and not unsynced:
                client.note("expect", key=path, crc=zlib.crc32(model), began=began)
        for file in files:
            file.close()
