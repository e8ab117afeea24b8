"""The bytes that the loads write. None is zero."""

import random, zlib

NOISE = random.Random(1).randbytes(12 << 20).replace(b"\0", b"\1")


def noise(name: object, offset: int, length: int) -> bytes:
    offset += zlib.crc32(str(name).encode()) % (4 << 20)
    return NOISE[offset : offset + length]


def difference(want: bytes, got: bytes) -> str:
    """Says in a few words how two byte strings differ."""
    common = min(len(want), len(got))
    if want[:common] == got[:common]:
        return f"{len(got)} bytes for {len(want)}" + (", the rest " + ("not zeros" if any(got[common:]) else "zeros")) * (len(got) > common)
    wrong = [i for i in range(common) if want[i] != got[i]]
    zeros = "zeros" if not any(got[i] for i in wrong) else "bytes where zeros belong" if not any(want[i] for i in wrong) else "other bytes"
    return f"{len(got)} bytes for {len(want)}, with {len(wrong)} {zeros} in {wrong[0]}..{wrong[-1]}"
