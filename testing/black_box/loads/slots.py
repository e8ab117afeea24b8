"""Slots that are overwritten with rising numbers. Each has one writer, but several share a page."""

import errno, itertools, struct, zlib
from typing import NamedTuple

from black_box.linux import PAGE
from black_box.record import EXACT, LAZY, MAPPED, Record, SIZES, SYNCS, now
from black_box.recorder import Client, File


class Slot(NamedTuple):
    path: str
    offset: int
    length: int
    # The mount that writes it, and how.
    writer: int
    ways: list[str]


def all_slots(mounts: int) -> list[Slot]:
    everyone = range(mounts)
    return [
        Slot("t/d0/slots.a", 8, 8, 0, ["wo"]),
        Slot("t/d1/slots.b", 8, 8, 1, ["store"]),
        Slot("t/d2/slots.f", 100, 40_000, mounts - 1, ["rw", "uring"]),
        *(Slot("t/d2/slots.c", 8 * m, 8, m, ["wo", "rw"]) for m in everyone),
        *(Slot("t/d3/slots.d", 8 * m, 8, m, ["store"]) for m in everyone),
        *(Slot("t/d0/slots.e", 24_000 * m, 24_000, m, ["store", "rw", "sync"]) for m in everyone),
    ]


def setter(client: Client, index: int) -> None:
    path, offset, length, _, ways = slot = all_slots(client.count)[index]
    file = File(client, client.mount, path)
    for version in client.steps(0.08):
        key, how = f"{path}@{offset}", client.rng.choice(ways)
        with client.op("put", file, key=key, val=version + 1, how=how) as op:
            file.write(how, offset, struct.pack("II", version + 1, zlib.crc32(f"{key} {version + 1}".encode())) * (length // 8))
        how = client.rng.choice(("msync", "msync", "fsync", "syncfs") if how == "store" else SYNCS)
        if (
            "err" in op
            or (client.rng.random() < 0.6 and not client.sync(file, how, key=key, val=version + 1))
            or client.rng.random() < 0.02
        ):
            file.close()
        if file.life != client.shared.life[client.mount] or (
            client.rng.random() < 0.3 and "err" in peek(client, file, slot, client.rng.choice(("read", "read-rw")))
        ):
            file.close()


def peek(client: Client, file: File, slot: Slot, how: str) -> Record:
    path, offset, length, writer, _ = slot
    with client.op("get", file, key=(key := f"{path}@{offset}"), how=how, own=writer == file.mount) as op:
        if len(data := file.read(how, offset, length)) < length and how in MAPPED:
            raise OSError(errno.EFAULT, "")
        values = [
            (version, (not version and not sum_) or sum_ == zlib.crc32(f"{key} {version}".encode()))
            for version, sum_ in set(struct.iter_unpack("II", data[: len(data) // 8 * 8]))
        ]
        if len(data) < length:
            op["wrong"] = f"{len(data)} bytes for {length}"
        if len(values) > 1 or not all(whole for _, whole in values):
            op["torn"] = sorted(
                {
                    (at // PAGE, version)
                    for at, (version, _) in zip(itertools.count(offset, 8), struct.iter_unpack("II", data[: len(data) // 8 * 8]))
                }
            )
        if whole := [version for version, whole in values if whole]:
            op["val"] = min(whole)
    return op


def getter(client: Client, path: str) -> None:
    slots, file, until = [it for it in all_slots(client.count) if it.path == path], File(client, client.mount, path), 0.0
    for _ in client.steps(0.05):
        if now() > until or file.life != client.shared.life[client.mount]:
            file.close()
            how, until = client.rng.choice(EXACT + LAZY + MAPPED * 2 + ("fstat", "stat")), now() + client.rng.random() * 12
        op = (
            client.look(file, how, path, any(it.writer == client.mount for it in slots))
            if how in SIZES
            else peek(client, file, client.rng.choice(slots), how)
        )
        until *= "err" not in op
