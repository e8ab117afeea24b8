"""Judges what a mount answers about the writes that the last mount of its machine lost.

From a mount's death until an operator's visit, a file that lacks one of its writes cannot be read, synced, linked or renamed
on that machine. No other call may fail for it, and no call that would vouch for the lost bytes may succeed.
"""
import collections, dataclasses
from collections.abc import Callable, Iterator

INF = float("inf")
# A mount stops answering a moment after the time that is recorded for its death.
DYING = 0.2
# Linux tells a mount of a close after the call has returned, and the mount then tells the server.
CLOSING = 2
WRITING_CALLS = ("write", "held write", "overwrite")
SIZES = ("stat", "fstat", "statx", "lseek")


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


def file_of(r: dict) -> str:
    return (r.get("key") or r.get("log") or r.get("of") or "").split("@")[0]


def written_file(r: dict) -> str | None:
    """The file whose data the operation may have changed."""
    how = str(r.get("how"))
    if r["op"] in ("get", "compare") and how == "copy":
        return f"scratch of {r['who']}"
    is_write = (r["op"] in ("append", "change", "guarded") or r["op"] == "put" and not r.get("name") or r["op"] == "section" and "val" in r
                or r["op"] == "draft" and "key" in r and how in ("None", "store", *WRITING_CALLS) or r["op"] == "compare" and how in WRITING_CALLS)
    return file_of(r) if is_write else None


def is_by_a_mapping(r: dict) -> bool:
    return str(r.get("how")).startswith(("store", "map"))


def could_map_for_writing(r: dict) -> bool:
    """Whether its descriptor can read and write."""
    how = str(r.get("how"))
    return how.startswith("store") or how.endswith("rw") or r["op"] == "put" and how == "uring"


def may_use_pages(r: dict) -> bool:
    """Only a plain read through a descriptor that can write is sure to bypass them."""
    return is_by_a_mapping(r) or r["op"] in ("get", "compare") and r.get("how") not in (*SIZES, "read-rw", "uring-rw")


def covers(r: dict, write: dict) -> bool:
    """Whether this successful operation has made that write durable."""
    if r is not write and r["t0"] < write["t1"]:
        return False
    if r["op"] == "put" and r.get("name"):
        return write["op"] == "draft" and write["who"] == r["who"]
    is_sync = r["op"] == "sync" or r["op"] == "put" and r["how"] == "sync" or r["op"] == "section" and "done" in r
    return r.get("how") == "syncfs" or is_sync and file_of(r) == written_file(write)


class Inheritance:
    def __init__(self, history: list[dict], down: dict[int, list[tuple[float, float]]], unwatched_deaths: set[float]) -> None:
        self.history, self.unwatched_deaths = history, unwatched_deaths
        self.acknowledgements = [r for r in history if r["op"] in ("visit", "acknowledge")]
        audit = [r for r in history if r.get("who", "").startswith("audit") and "err" not in r]
        self.final_sizes = {r["key"]: r["val"] for r in audit if r["op"] == "get" and "grow" in r["key"] and "val" in r}
        self.final_records = {r["key"]: set(r["ids"]) for r in audit if r["op"] == "log"}
        self.deaths = [self.death(mount, at, windows) for mount, windows in down.items() for at, _ in windows]

    def has_survived(self, write: dict) -> bool | None:
        """Whether the audit has found the write, if it can tell."""
        if write["op"] == "put" and write["key"] in self.final_sizes:
            return write["val"] <= self.final_sizes[write["key"]]
        if write["op"] == "append" and write["key"] in self.final_records:
            return write["id"] in self.final_records[write["key"]]
        return None

    def death(self, mount: int, at: float, down: list[tuple[float, float]]) -> Death:
        visits = [r for r in self.acknowledgements if r["m"] == mount and r.get("ok", True)]
        since = max([r["t0"] for r in visits if r["op"] == "acknowledge" and r["t1"] < at] + [end - DYING for _, end in down if end - DYING < at], default=-INF)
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

    def standing(self, r: dict) -> Iterator[Death]:
        return (it for it in self.deaths if it.mount == r["m"] and it.at < r["t1"] and r["t0"] < it.visited)

    def may_be_incomplete(self, r: dict) -> bool:
        return any(it.maybe_incomplete if r.get("how") == "syncfs" else file_of(r) in it.maybe_incomplete for it in self.standing(r))

    def shows_w1302(self, r: dict) -> bool:
        return self.is_refusal(r) and any(it.in_doubt if r.get("how") == "syncfs" else file_of(r) in it.in_doubt for it in self.standing(r))

    def excuses(self, r: dict) -> bool:
        return self.is_refusal(r) and self.may_be_incomplete(r)

    def is_refusal(self, r: dict) -> bool:
        """Whether the operation has failed as it must if its file lacks a write."""
        how = r.get("how")
        reads = r["op"] in ("get", "compare", "overtaken", "intact") and how not in SIZES + WRITING_CALLS or r["op"] == "section" and "locked" in r and "val" not in r
        syncs = r["op"] == "sync" or r["op"] == "put" and how == "sync" or r["op"] == "section" and "written" in r and "done" not in r
        reads |= r["op"] == "draft" and how == "read"
        # A link and a syncfs vouch too.
        syncs |= how == "syncfs" or r["op"] in ("story", "draft") and how == "link" and "linked" not in r
        # A store faults its page in, which is a read.
        return r.get("err") == "EIO" and (reads or syncs) or r.get("err") == "EFAULT" and is_by_a_mapping(r)

    def vouchers(self, is_live: Callable[[dict], bool]) -> Iterator[tuple[dict, str]]:
        """The operations that had to fail, each with the file that lacks a write."""
        for death in (it for it in self.deaths if it.incomplete):
            until = min([r["t0"] for r in self.acknowledgements if r["t1"] > death.at], default=INF)
            for r in self.history:
                if r.get("m") == death.mount and "since" in r and death.at + DYING < r["since"] and r["t1"] < until and is_live(r):
                    if r.get("how") == "syncfs":
                        yield r, min(death.incomplete)
                    elif r["op"] == "get" and file_of(r) in death.incomplete and r["how"] not in SIZES and r.get("val") != r.get("offset"):
                        yield r, file_of(r)
                    elif (r["op"] == "sync" or r["op"] == "draft" and r.get("how") == "link") and r.get("key") in death.incomplete:
                        yield r, file_of(r)


def planted(r: Callable[..., dict], kill: Callable[..., dict]) -> list[tuple[str | None, list[dict]]]:
    """Histories around a death of mount 0 at 1000 s. Each is lawful, or has a wrong `failure` or a wrong `success`."""
    def put(t: float, how: str = "wo", key: str = "grow.9") -> dict:
        return r("put", t, key=key, val=int(t), how=how)

    def audit(size: int) -> dict:
        return r("get", 2000, 1, who="audit", key="grow.9", val=size, how="fstat", own=False)

    def seen(how: str) -> dict:
        return r("get", 990, key="grow.9", how=how, own=False)

    def section(t: float, **fields: object) -> dict:
        return r("section", t, key="count", locked=t, **fields)

    lost, refused = [put(990), put(999), kill(1000)], r("sync", 1010, how="syncfs", err="EIO")
    read = r("get", 1010, key="grow.9", how="read", own=True)
    link = r("draft", 1010, key="grow.9", how="link")
    stored = [put(990, "store"), r("sync", 991, key="grow.9", val=990, how="msync")]
    locked = [section(999, val=1, written=999), kill(1000)]
    histories: list[tuple[str | None, list[dict]]] = [
        (None, [*lost, refused, audit(990)]), (None, [*lost, dict(read, err="EIO")]), (None, [*lost, dict(refused, how="fsync", key="grow.9")]),
        (None, [put(990, "store"), kill(1000), refused]), (None, [*stored, kill(1000, forced=True), refused]), ("failure", [*stored, kill(1000), refused]),
        # The file was only read.
        *(("failure", [seen(how), kill(1000), dict(read, err="EIO")]) for how in ("sendfile-rw", "uring-rw", "map-rw")),
        ("failure", [seen("sendfile-rw"), kill(1000), dict(read, how="map", err="EFAULT")]), ("failure", [*lost, dict(read, how="lseek", err="EIO")]),
        (None, [seen("read-rw"), seen("splice"), kill(1000, forced=True), dict(read, err="EIO")]),
        *(("failure", [seen(how), kill(1000, forced=True), dict(read, err="EIO")]) for how in ("read-rw", "splice")),
        ("failure", [*lost, dict(refused, m=2)]), ("failure", [*lost, dict(refused, how="fsync", key="other")]), ("failure", [*lost, dict(refused, err="ENOSPC")]),
        ("failure", [*lost, dict(read, how="stat", err="EIO")]), ("failure", [*lost, dict(put(1010), err="EIO")]), ("failure", [*lost, dict(r("visit", 1005), ok=True), refused]),
        (None, [*lost, r("story", 1010, key="grow.9", how="link", rule="D4 names", err="EIO")]), (None, [*lost, r("draft", 1010, key="grow.9", how="read", err="EIO")]),
        ("failure", [*lost, r("story", 1010, key="other", how="link", rule="D4 names", err="EIO")]), ("failure", [*lost, r("draft", 1010, key="grow.9", how="write", err="EIO")]),
        (None, [*lost, dict(link, err="EIO")]), ("failure", [*lost, dict(link, err="EIO", linked=True)]), ("failure", [*lost, dict(link, err="EIO", key="other")]),
        ("success", [*lost, dict(link, linked=True), audit(990)]),
        # A name can be made beside it, and its directory can be synced.
        ("failure", [*lost, r("draft", 1010, key="stamped", how="mkdir", err="EIO")]), ("failure", [*lost, dict(refused, how="fsync", of="stamped")]),
        # The audit finds the file whole.
        ("failure", [*lost, refused, audit(999)]),
        ("failure", [r("append", 999, key="log.9", id="z"), kill(1000), refused, r("log", 2000, who="audit", key="log.9", ids=["z"], junk=0)]),
        # Something had covered the write.
        ("failure", [put(990), put(999, "sync"), kill(1000), refused]), ("failure", [put(990), r("sync", 999, how="syncfs"), kill(1000), refused]),
        ("failure", [section(999, val=1, written=999, done=999.1), kill(1000), refused]),
        ("failure", [r("draft", 990, key="draft"), r("put", 999, key="published", val=1, how="rename", name=True), kill(1000), refused]),
        ("failure", [put(980, "store"), r("sync", 981, key="grow.9", val=980, how="msync"), dict(r("draft", 991), since=990), kill(1000, forced=True), refused]),
        # No data was written since the last acknowledgement.
        ("failure", [r("draft", 999, key="a", how="chown"), kill(1000), refused]), ("failure", [put(990), r("acknowledge", 995), kill(1000), refused]),
        # A section may fail in its read or its sync, but not in its lock, write or unlock.
        (None, [*locked, section(1010, err="EIO")]), (None, [*locked, section(1010, val=1, written=1010, err="EIO")]),
        ("failure", [*locked, r("section", 1010, key="count", err="EIO")]), ("failure", [*locked, section(1010, val=1, err="EIO")]),
        ("failure", [*locked, section(1010, val=1, written=1010, done=1010.1, err="EIO")]),
        ("success", [*lost, r("sync", 1010, how="syncfs"), audit(990)]), ("success", [*lost, dict(read, val=990, offset=0), audit(990)]),
        ("success", [*lost, r("sync", 1010, key="grow.9", val=990, how="fsync"), audit(990)]),
        (None, [*lost, dict(r("visit", 1005, 1), ok=True), r("sync", 1010, how="syncfs"), audit(990)]),
    ]
    fresh_start = [kill(800), dict(r("visit", 810), ok=True)]
    return [(wrong, fresh_start + records) for wrong, records in histories]
