"""The history of a run, which is all that the judge sees.

A record is one line of JSON. It has `who` made it, the kind `op`, and the times `t0` and `t1` between which it ran. A client's also has
the number `m` of its mount, the time `since` which its descriptors were open, mostly a file's `key` and `how` it was used, and `err` if it
failed or `wrong` if its load could tell that by itself.
"""

import bisect, collections, time
from collections.abc import Callable, Iterable
from typing import Any

Record = dict[str, Any]
# From when to when.
Window = tuple[float, float]
now, INF = time.monotonic, float("inf")

# The values of `how`. A lazy read is one that Linux answers from its pages and by its own idea of the size.
EXACT = ("read", "read-rw", "read-direct", "reopen")
LAZY = ("sendfile", "splice", "copy", "uring", "uring-rw", "aio-direct", "sendfile-rw", "splice-rw")
MAPPED = ("map", "map-rw")
SIZES = ("stat", "fstat", "statx", "lseek")
SYNCS = ("fsync", "fsync", "fdatasync", "syncfs")
# The actions of the faults that end a node.
ENDINGS = ("kill", "stop", "abort", "detach")


def group(records: Iterable[Record], key: Callable[[Record], Any]) -> collections.defaultdict[Any, list[Record]]:
    groups = collections.defaultdict(list)
    for record in records:
        groups[key(record)].append(record)
    return groups


def meets(windows: list[Window], t0: float, t1: float) -> bool:
    return any(a <= t1 and t0 <= b for a, b in windows)


def covered(windows: list[Window], t0: float, t1: float) -> float:
    """How much of that time lies in any of the windows."""
    total = 0.0
    for a, b in sorted(windows):
        a, b = max(a, t0), min(b, t1)
        if a < b:
            total, t0 = total + b - a, b
    return total


class Floor:
    """The highest value that had been reached by some time, and the record that shows it."""

    def __init__(self, records: Iterable[Record], field: str = "val") -> None:
        records = sorted((r for r in records if r.get(field) is not None), key=lambda r: r["t1"])
        self.times = [r["t1"] for r in records]
        self.best: list[Record] = []
        for r in records:
            self.best.append(self.best[-1] if self.best and self.best[-1][field] >= r[field] else r)

    def at(self, moment: float) -> Record | None:
        return self.best[i - 1] if (i := bisect.bisect_left(self.times, moment)) else None


class Events:
    """The records of the operator, who strikes and moves."""

    def __init__(self) -> None:
        self.records: list[Record] = []

    def add(self, op: str, **fields: Any) -> Record:
        self.records.append(record := {"who": "operator", "op": op, "t0": now(), "t1": now(), **fields})
        return record


def mount_number(node: str) -> int:
    return int(node.removeprefix("mount-"))
