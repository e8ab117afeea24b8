"""Files that are open on one mount, which has every chance to miss that another changes them."""

import os, time
from collections.abc import Callable
from typing import Any

from black_box.linux import PAGE
from black_box.noise import difference, noise
from black_box.record import EXACT, LAZY, MAPPED, now
from black_box.recorder import Client, File
from black_box.shared import HOT

STIRS: list[Callable[[str], None]] = [
    *[lambda it: os.chmod(it, 0o600)] * 3,
    lambda it: os.truncate(it, 1),
    os.utime,
    os.unlink,
    lambda it: os.rename(it, it + ".new"),
]


def change_end(client: Client, file: File, model: bytes, how: str, name: int) -> bytes:
    """Lengthens, shortens or overwrites the file, and gives what it then holds."""
    data = noise(name, 0, client.rng.choice((3, 5000)))
    if how == "truncate":
        os.truncate(file.fd("wo"), size := len(model) // client.rng.choice((2, 20)))
        return model[:size]
    file.write("wo", offset := len(model) if how == "append" else 0, data)
    return model[:offset] + data + model[offset + len(data) :]


def ambusher(client: Client, number: int) -> None:
    """A file is open on a mount when that is paused or cut off. Another changes and syncs it, and the first reads it, at once or as it comes back."""
    rng = client.rng
    for step in client.steps(0.05):
        path, began, second = f"t/d{rng.randrange(HOT)}/ambush.{number}.{step}", now(), number % client.count
        writer, reader = File(client, rng.choice([m for m in range(client.count) if m != second]), path), File(client, second, path)
        model, how, change = (
            noise(path, 0, rng.choice((100, 9000, 100_000))),
            rng.choice(LAZY * 2 + MAPPED + EXACT),
            rng.choice(("append", "truncate", "overwrite")),
        )
        with client.op("create", writer, key=path) as op:
            os.write(writer.create("wo"), model)
            os.fsync(writer.fd("wo"))
        if "err" not in op:
            with client.op("draft", reader, key=path, how=how) as op:
                reader.read(how, 0, rng.choice((1, len(model))))
                if rng.random() < 0.5 and not reader.maps:
                    for fd in reader.fds.values():
                        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        while "err" not in op and not client.shared.struck[second] and not client.shared.stop.value and now() < began + 30:
            time.sleep(0.03)
        if "err" not in op:
            with client.op("draft", writer, key=path, how=change) as op:
                model = change_end(client, writer, model, change, step)
        if "err" not in op and client.sync(writer, "fsync", of=path):
            patient = rng.random() < 0.5
            while patient and client.shared.struck[second]:
                time.sleep(0.002)
            with client.op("compare", reader, key=path, how=how, unsynced=[], began=now()) as op:
                want = model.ljust(-(-len(model) // PAGE) * PAGE if how in MAPPED else 0, b"\0")
                if (got := reader.read(how, 0, 200_000)) != want:
                    op.update(wrong=difference(want, got), short=want.startswith(got), trail=[f"a synced {change} on {writer.mount}"])
        writer.close()
        reader.close()


def crowder(client: Client, number: int) -> None:
    """A file is open while hundreds of its neighbours are changed, and then it is changed and synced."""
    rng = client.rng
    for step in client.steps(0.5):
        folder, (first, second) = f"t/d{step % HOT}/crowd.{number}.{step}", rng.sample(range(client.count), 2)
        writer, reader, began = File(client, first, folder + "/0"), File(client, second, folder + "/0"), now()
        names, how, change = (
            [f"{folder}/{n}" for n in range(300)],
            rng.choice(LAZY * 2 + EXACT),
            rng.choice(("append", "append", "truncate", "overwrite")),
        )
        stir = rng.choice(STIRS)
        model = [noise(folder, 0, rng.choice((0, 6000)))]

        def each(file: File, call: Callable[..., Any], names: list[str]) -> bool:
            for name in names:
                with client.op("draft", file, key=name) as op:
                    call(f"{client.shared.mounts[file.mount]}/{name}")
                if "err" in op or client.shared.stop.value:
                    return False
            return True

        def write_first(_: str) -> None:
            if model[0]:
                writer.write("sync", 0, model[0])
                writer.close()

        if is_made := each(writer, os.mkdir, [folder]) and each(writer, os.mknod, names) and each(writer, write_first, names[:1]):
            time.sleep(2)
        if (
            is_made
            and each(reader, os.stat, names)
            and each(reader, lambda _: reader.read(how, 0, 1), names[:1])
            and each(writer, stir, names[1 : rng.choice((9, 130, 258, 258, 270))])
            and each(writer, lambda _: model.append(change_end(client, writer, model[0], change, step)), names[:1])
            and client.sync(writer, "fsync", of=folder)
        ):
            with client.op("compare", reader, key=names[0], how=how, unsynced=[], began=began) as op:
                if (got := reader.read(how, 0, 20_000)) != model[1]:
                    op.update(
                        wrong=difference(model[1], got),
                        short=model[1].startswith(got),
                        trail=["changes to many neighbours", f"a synced {change}"],
                    )
        writer.close()
        reader.close()
