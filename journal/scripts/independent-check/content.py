"""Bytes that say who wrote them, so that a reader can report what it saw in a few numbers."""
import random, struct, time, zlib

MOUNTS = 4
# Each mount writes one slot of each of these files. Small slots share a page; large ones are read ahead.
SLOT = {"small": 1000, "large": 393216 + 8, "mapped": 1504}
NOISE = random.Random(0).randbytes(4 << 20)
HEAD = struct.Struct("<4sQI")


def now() -> float:
    return time.monotonic()


def version() -> int:
    """A number that grows, also across a worker's restart."""
    return time.monotonic_ns() // 1000


def slot(v: int, size: int) -> bytes:
    return struct.pack("<Q", v) * (size // 8)


def versions(data: bytes) -> list[int]:
    if data == data[:8] * (len(data) // 8):
        return [int.from_bytes(data[:8], "little")]
    return sorted(set(memoryview(data[: len(data) // 8 * 8]).cast("Q")))[:40]


def blob(v: int, size: int) -> bytes:
    start = v % 999983
    return HEAD.pack(b"BLOB", v, size) + NOISE[start : start + size - HEAD.size]


def whole(data: bytes) -> int:
    """The version of a whole blob, or -1."""
    if len(data) < HEAD.size:
        return -1
    _, v, size = HEAD.unpack_from(data)
    return v if size == len(data) and data == blob(v, size) else -1


def blobs(data: bytes) -> list[list[int]]:
    """The version and the end of each blob of a log. It ends with -1 at the first that is damaged."""
    found, at = [], 0
    while at < len(data):
        size = HEAD.unpack_from(data, at)[2] if at + HEAD.size <= len(data) else 0
        v = whole(data[at : at + size])
        at += size
        found.append([v, at])
        if v < 0:
            break
    return found


def crc(data: bytes) -> int:
    return zlib.crc32(data)
