"""The calls that change a file without bringing its bytes."""
import ctypes, os
from harness import libc

MIB = 1 << 20
KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE = 1, 2, 16


def copy(source, target, at, to, length):
    done = 0
    while done < length:
        count = os.copy_file_range(source, target, length - done, at + done, to + done)
        assert count, "the source has ended"
        done += count


def fallocate(fd, mode, offset, length):
    if libc.fallocate(fd, mode, ctypes.c_long(offset), ctypes.c_long(length)):
        raise OSError(ctypes.get_errno(), "fallocate")
