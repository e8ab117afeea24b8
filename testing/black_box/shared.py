"""What the clients of a run share with each other, and with those who strike and move."""

import argparse, ctypes, multiprocessing

# How many directories the loads have in common.
HOT = 4
# The user of squashed clients.
ARTIST = 5000


def numbers(count: int, value: int) -> "ctypes.Array[ctypes.c_int]":
    return multiprocessing.RawArray(ctypes.c_int, [value] * count)


class Shared:
    """Its numbers are in memory that every forked client has too."""

    def __init__(self, args: argparse.Namespace, mounts: list[str], read_lease: float, folder: str) -> None:
        self.args, self.mounts, self.R = args, mounts, read_lease
        # Each client has a file of records, and one with the call that it is making.
        self.records, self.pending = folder + "/records", folder + "/pending"
        # For the trees that `names` compares with.
        self.local = folder + "/memory/local"
        self.stop = multiprocessing.RawValue(ctypes.c_int)
        # By mount: a number that rises whenever it is started again, and whether it is paused or cut off.
        self.life, self.struck = numbers(len(mounts), -1), numbers(len(mounts), 0)
        # By writer: the generation of the file or tree that it is at.
        self.growing, self.naming, self.sheared = numbers(len(mounts) * 2, -1), numbers(2, -1), numbers(2, -1)
        # By shearer: a number that is odd while it truncates.
        self.shears = numbers(2, 0)
        # By mount: a directory that it is about to rename into.
        self.doomed = [multiprocessing.RawArray(ctypes.c_char, b"/none".ljust(99, b"\0")) for _ in mounts]
