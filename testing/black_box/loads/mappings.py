"""Stores into mappings, beside the changes of other mounts."""

import contextlib, itertools, os, threading, time, zlib

from black_box.linux import L, PAGE, checked, libc, syscall
from black_box.noise import difference, noise
from black_box.record import EXACT, SYNCS, now
from black_box.recorder import Client, File
from black_box.shared import HOT


def overtaker(client: Client, number: int) -> None:
    """One mount stores into a mapping. Later another writes the same bytes and syncs them, and those must stay."""
    rng = client.rng
    for step in client.steps(0.05):
        path, (first, second) = f"t/d{number % HOT}/overtaken.{number}.{step}", rng.sample(range(client.count), 2)
        mapper, writer, want = File(client, first, path), File(client, second, path), noise(path, 0, rng.choice((100, 6000)))
        with client.op("create", writer, key=path) as op:
            os.write(writer.create("wo"), bytes(6000))
            os.fsync(writer.fd("wo"))
        writer.close()
        if "err" not in op:
            with client.op("draft", mapper, key=path, how="store") as op:
                mapper.write("store", 5000, b"old")
            time.sleep(rng.random() * 1.5)
        if "err" not in op:
            with client.op("draft", writer, key=path, how="overwrite") as op:
                os.write(writer.create("wo", os.O_TRUNC * (len(want) < 6000)), want)
        if "err" not in op and client.sync(writer, "fsync", of=path):
            client.sync(mapper, "msync", of=path)
            mapper.close()
            with client.op("overtaken", writer, key=path, how="reopen", trail=[f"a store on {first}", f"a synced write on {second}"]) as op:
                if (got := writer.read("reopen", 0, 9000)) != want:
                    op["wrong"] = difference(want, got)
        mapper.close()
        writer.close()


def sharer(client: Client, number: int) -> None:
    """Several mounts store into one file, write it and truncate it, in turn. Once all have synced, the last change of each byte must be there."""
    rng = client.rng
    for generation in client.steps(0.05):
        path, model, began = f"t/d{rng.randrange(HOT)}/shared.{number}.{generation}", bytearray(rng.choice((3000, 9000, 40_000))), now()
        files, limit = [File(client, m, path) for m in range(client.count)], len(model)
        trail: list[str] = []
        with client.op("create", files[0], key=path) as op:
            os.write(files[0].create("wo"), model)
            os.fsync(files[0].fd("wo"))
        for turn in itertools.islice(client.steps(0.02), 12):
            changed: dict[int, float] = {}
            resized = False
            for step in range(rng.randrange(2, 7)):
                if "err" in op or "wrong" in op:
                    break
                file, how = (
                    rng.choice(files),
                    rng.choice(("store",) * 5 + ("wo", "rw", "append", "ftruncate", "punch")) if model else "append",
                )
                offset = len(model) if how == "append" else rng.randrange(limit if how == "ftruncate" else len(model))
                data = noise(f"{path} {turn} {step}", 0, rng.choice((1, 100, 5000, limit)))[
                    : limit // 4 if how == "append" else len(model) - offset
                ]
                with client.op("change", file, key=path, how=how, unsynced=list(changed.items())) as op:
                    if how == "ftruncate":
                        os.truncate(file.fd("wo"), offset)
                        model[:] = model[:offset].ljust(offset, b"\0")
                    else:
                        if resized and how == "store":  # semantics.md asks for this after another mount's unsynced append.
                            os.fstat(file.fd("rw"))
                        if how == "punch":
                            syscall(285, file.fd("wo"), 3, offset, len(data))
                        else:
                            file.write(how, offset, data)
                        model[offset : offset + len(data)] = bytes(len(data)) if how == "punch" else data
                    resized |= how == "append"
                    changed.setdefault(file.mount, op["t0"])
                    trail = trail[-9:] + [f"{how} {offset}+{len(data)} on {file.mount}"]
                if "err" not in op and rng.random() < 0.3:
                    op, trail[-1] = {} if client.sync(file, "fsync", of=path) else {"err": 1}, trail[-1] + ", fsync"
                time.sleep(rng.choice((0, 0, 0, 0.05, 0.6)))
            for m in rng.sample(list(changed), len(changed)):
                if "err" not in op and not client.sync(
                    files[m], rng.choice(("fsync", "msync") if "rw" in files[m].maps else SYNCS[:3]), of=path
                ):
                    op = {"err": 1}
            if "err" in op or "wrong" in op or any(it.life != client.shared.life[it.mount] for it in files):
                break
            file, how = rng.choice(files), rng.choice(EXACT)
            with client.op("overtaken", file, key=path, how=how) as op:
                if (got := file.read(how, 0, len(model) + PAGE)) != model:
                    op.update(wrong=difference(bytes(model), got), trail=trail)
            if rng.random() < 0.3:
                rng.choice(files).close()
        else:
            if "err" not in op and "wrong" not in op:
                client.note("expect", key=path, crc=zlib.crc32(model), began=began)
        for file in files:
            file.close()


def filler(client: Client) -> None:
    """It reads one file into a shared mapping of another, which is mapped again and again meanwhile, and which another mount writes."""
    rng = client.rng
    for step in client.steps(0.05):
        path, size, kind = (
            f"t/d{rng.randrange(HOT)}/filled.{client.mount}.{step}",
            rng.choice((100, 9000, 300_000)),
            rng.choice(("", "rw", "direct")),
        )
        source, target, other = (
            File(client, client.mount, path + ".source"),
            File(client, client.mount, path),
            File(client, rng.randrange(client.count), path),
        )
        data, written, over = noise(path, 0, size), threading.Event(), threading.Event()

        def disturb(fd: int) -> None:
            with contextlib.suppress(OSError):
                other.write("wo", size, b"end")
                written.set()
                while not over.is_set():
                    libc.munmap(L(checked(libc.mmap(None, L(size), 1, 1, fd, L(0)))), L(size))

        for file, bytes_ in ((source, data), (target, bytes(size + 3))):
            with client.op("create", file, key=path) as op:
                os.write(file.create("wo"), bytes_)
                os.fsync(file.fd("wo"))
            if "err" in op:
                break
        else:
            with client.op("draft", target, key=path, how="store by a read") as op:
                address, fd = target.map("rw"), source.fd(kind)
                (rival := threading.Thread(target=disturb, args=[target.fd("rw")])).start()
                try:
                    done = checked(libc.pread(fd, L(address), L(size), L(0)))
                finally:
                    over.set()
                    rival.join()
            if "err" not in op and written.is_set() and client.sync(target, "msync", of=path) and client.sync(other, "fsync", of=path):
                with client.op(
                    "overtaken",
                    other,
                    key=path,
                    how="reopen",
                    trail=[f"a read of {done} bytes into a mapping on {client.mount}, and msync"],
                ) as op:
                    if (got := other.read("reopen", 0, size + PAGE)) != data + b"end":
                        op["wrong"] = difference(data + b"end", got)
        for file in (source, target, other):
            file.close()
            with contextlib.suppress(OSError):
                os.unlink(file.path)
