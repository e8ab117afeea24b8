"""Judges what a mount answers about the writes that the last mount of its machine lost.

From a mount's death until an operator's visit, a file that lacks one of its writes cannot be read, synced, linked or renamed
on that machine. No other call may fail for it, and no call that would vouch for the lost bytes may succeed.
"""

import collections, dataclasses
from collections.abc import Callable, Iterator

from black_box.record import INF, Record, SIZES, Window

# A mount stops answering a moment after the time that is recorded for its death.
DYING = 0.2
# Linux tells a mount of a close after the call has returned, and the mount then tells the server.
CLOSING = 2
WRITING_CALLS = ("write", "held write", "overwrite")


@dataclasses.dataclass
class Death:
    mount: int
    at: float
    visited: float
    # The files that may lack a write, and those that the audit shows to lack one.
    maybe_incomplete: set[str]
    incomplete: set[str]
    # If no watchdog could vouch for them, those whose pages were used while a descriptor could have mapped them for writing (W1302).
    in_doubt: set[str]


def file_of(r: Record) -> str:
    return (r.get("key") or r.get("log") or r.get("of") or "").split("@")[0]


def written_file(r: Record) -> str | None:
    """The file whose data the operation may have changed."""
    how = str(r.get("how"))
    if r["op"] in ("get", "compare") and how == "copy":
        return f"scratch of {r['who']}"
    is_write = (
        r["op"] in ("append", "change", "guarded")
        or (r["op"] == "put" and not r.get("name"))
        or (r["op"] == "section" and "val" in r)
        or (r["op"] == "draft" and "key" in r and how in ("None", "store", *WRITING_CALLS))
        or (r["op"] == "compare" and how in WRITING_CALLS)
    )
    return file_of(r) if is_write else None


def is_by_a_mapping(r: Record) -> bool:
    return str(r.get("how")).startswith(("store", "map"))


def could_map_for_writing(r: Record) -> bool:
    """Whether its descriptor can read and write."""
    how = str(r.get("how"))
    return how.startswith("store") or how.endswith("rw") or (r["op"] == "put" and how == "uring")


def may_use_pages(r: Record) -> bool:
    """Only a plain read through a descriptor that can write is sure to bypass them."""
    return is_by_a_mapping(r) or (r["op"] in ("get", "compare") and r.get("how") not in (*SIZES, "read-rw", "uring-rw"))


def covers(r: Record, write: Record) -> bool:
    """Whether this successful operation has made that write durable."""
    if r is not write and r["t0"] < write["t1"]:
        return False
    if r["op"] == "put" and r.get("name"):
        return write["op"] == "draft" and write["who"] == r["who"]
    is_sync = r["op"] == "sync" or (r["op"] == "put" and r["how"] == "sync") or (r["op"] == "section" and "done" in r)
    return r.get("how") == "syncfs" or (is_sync and file_of(r) == written_file(write))


class Inheritance:
    def __init__(self, history: list[Record], down: dict[int, list[Window]], unwatched_deaths: set[float]) -> None:
        self.history, self.unwatched_deaths = history, unwatched_deaths
        self.acknowledgements = [r for r in history if r["op"] in ("visit", "acknowledge")]
        audit = [r for r in history if r.get("who", "").startswith("audit") and "err" not in r]
        self.final_sizes = {r["key"]: r["val"] for r in audit if r["op"] == "get" and "grow" in r["key"] and "val" in r}
        self.final_records = {r["key"]: set(r["ids"]) for r in audit if r["op"] == "log"}
        self.deaths = [self.death(mount, at, windows) for mount, windows in down.items() for at, _ in windows]

    def has_survived(self, write: Record) -> bool | None:
        """Whether the audit has found the write, if it can tell."""
        if write["op"] == "put" and write["key"] in self.final_sizes:
            return write["val"] <= self.final_sizes[write["key"]]
        if write["op"] == "append" and write["key"] in self.final_records:
            return write["id"] in self.final_records[write["key"]]
        return None

    def death(self, mount: int, at: float, down: list[Window]) -> Death:
        visits = [r for r in self.acknowledgements if r["m"] == mount and r.get("ok", True)]
        since = max(
            [r["t0"] for r in visits if r["op"] == "acknowledge" and r["t1"] < at] + [end - DYING for _, end in down if end - DYING < at],
            default=-INF,
        )
        life = [r for r in self.history if r.get("m") == mount and "since" in r and since <= r["t0"] < at + DYING]
        done = [r for r in reversed(life) if "err" not in r and r["t1"] < at and r["op"] in ("sync", "put", "section")]
        writes = collections.defaultdict(list)
        for r in life:
            writes[written_file(r)].append(r)
        writes.pop(None, None)
        # A recorder has one file open on a mount, so it has closed a mapping by the time that it uses a newer descriptor.
        reopened = {r["who"]: r["since"] for r in life if r["since"] != r["t0"] and r["t1"] < at - CLOSING}
        still_open = [r for r in life if r["since"] >= reopened.get(r["who"], -INF)]
        mappable = {file_of(r) for r in still_open if could_map_for_writing(r) and at in self.unwatched_deaths}
        in_doubt = mappable & {file_of(r) for r in life if may_use_pages(r)}
        maybe, surely = set(), set()
        for file, its in writes.items():
            last = max(its, key=lambda r: r["t1"])
            if not any(covers(r, last) for r in done) and not all(self.has_survived(r) for r in its):
                maybe.add(str(file))
            if any("err" not in r and r["t1"] < at and self.has_survived(r) is False for r in its):
                surely.add(str(file))
        return Death(mount, at, min([r["t1"] for r in visits if r["t0"] > at], default=INF), maybe, surely, in_doubt)

    def standing(self, r: Record) -> Iterator[Death]:
        return (it for it in self.deaths if it.mount == r["m"] and it.at < r["t1"] and r["t0"] < it.visited)

    def may_be_incomplete(self, r: Record) -> bool:
        return any(it.maybe_incomplete if r.get("how") == "syncfs" else file_of(r) in it.maybe_incomplete for it in self.standing(r))

    def shows_w1302(self, r: Record) -> bool:
        return self.is_refusal(r) and any(it.in_doubt if r.get("how") == "syncfs" else file_of(r) in it.in_doubt for it in self.standing(r))

    def excuses(self, r: Record) -> bool:
        return self.is_refusal(r) and self.may_be_incomplete(r)

    def is_refusal(self, r: Record) -> bool:
        """Whether the operation has failed as it must if its file lacks a write."""
        how = r.get("how")
        reads = (r["op"] in ("get", "compare", "overtaken", "intact") and how not in SIZES + WRITING_CALLS) or (
            r["op"] == "section" and "locked" in r and "val" not in r
        )
        syncs = r["op"] == "sync" or (r["op"] == "put" and how == "sync") or (r["op"] == "section" and "written" in r and "done" not in r)
        reads |= r["op"] == "draft" and how == "read"
        # A link and a syncfs vouch too.
        syncs |= how == "syncfs" or (r["op"] in ("story", "draft") and how == "link" and "linked" not in r)
        # A store faults its page in, which is a read.
        return (r.get("err") == "EIO" and (reads or syncs)) or (r.get("err") == "EFAULT" and is_by_a_mapping(r))

    def vouchers(self, is_live: Callable[[Record], bool]) -> Iterator[tuple[Record, str]]:
        """The operations that had to fail, each with the file that lacks a write."""
        for death in (it for it in self.deaths if it.incomplete):
            until = min([r["t0"] for r in self.acknowledgements if r["t1"] > death.at], default=INF)
            for r in self.history:
                if r.get("m") == death.mount and "since" in r and death.at + DYING < r["since"] and r["t1"] < until and is_live(r):
                    if r.get("how") == "syncfs":
                        yield r, min(death.incomplete)
                    elif r["op"] == "get" and file_of(r) in death.incomplete and r["how"] not in SIZES and r.get("val") != r.get("offset"):
                        yield r, file_of(r)
                    elif (r["op"] == "sync" or (r["op"] == "draft" and r.get("how") == "link")) and r.get("key") in death.incomplete:
                        yield r, file_of(r)
