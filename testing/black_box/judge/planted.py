"""The test of the judge: a lawful history must pass, and each wrong answer that is planted in it must break its own rule."""

import functools
from typing import Any

from black_box.judge.report import judge
from black_box.judge.timeline import Timeline
from black_box.record import Record


class Planted:
    """Records that are added to the lawful history, and the rule that they break, if any."""

    def __init__(self, rule: str | None, *records: Record) -> None:
        self.rule, self.records = rule, list(records)


def r(op: str, t: float, m: int = 0, took: float = 0.1, **fields: Any) -> Record:
    return {"who": "test", "op": op, "m": m, "t0": t, "t1": t + took, "since": t, **fields}


def fault(t: float, seconds: float, action: str, node: str) -> Record:
    return dict(who="operator", op="fault", fault=action, action=action, nodes=[node], t0=t, t1=t + seconds)


def get(t: float, val: int, how: str = "read", **fields: Any) -> Record:
    return r("get", t, 1, key="grow", val=val, how=how, own=False, **fields)


def section(t: float, m: int, val: int) -> Record:
    return r("section", t, m, 0.5, key="counter", locked=t, done=t + 0.5, val=val)


LAWFUL = [
    dict(op="config", t0=0, R=2, W=20, servers=3),
    r("put", 1, key="grow", val=10, how="wo"),
    r("sync", 2, key="grow", val=10, how="fsync"),
    r("put", 3, key="grow", val=20, how="wo"),
    get(2.5, 10, "stat", mtime=5),
    get(3.5, 10, "map"),
    get(4, 20),
    r("put", 9, key="grow", val=30, how="wo"),
    fault(9.5, 5, "pause", "mount-0"),
    get(13, 20),
    r("append", 1, key="log", id="a", end=1),
    r("append", 2, key="log", id="b", end=2),
    r("sync", 3, how="fsync", ids=["a", "b"]),
    section(1, 0, 0),
    section(2, 1, 1),
    r("take", 20, key="lock"),
    r("take", 21, 1, key="lock"),
    r("draft", 9, key="stored", how="store"),
    r("race", 1, key="n"),
    r("race", 1, 1, key="n", err="EEXIST"),
    fault(50, 9, "stall", "store"),
    r("sync", 51, took=11, how="fsync"),
    fault(200, 1, "kill", "mount-1"),
    fault(210, 1, "kill", "server-0"),
    fault(225, 1, "kill", "server-0"),
    fault(300, 1, "kill", "mount-1"),
    fault(322, 1, "kill", "server-0"),
    r("put", 400, key="shown", val=5, how="wo"),
    r("put", 400, key="unshown", val=5, how="wo"),
    r("get", 400.2, key="shown", val=5, how="fstat", own=True),
    fault(400.5, 16, "pause", "mount-0"),
    r("draft", 400.9, 1, 15.7, key="unshown", how="link", into="locked"),
]


def answers() -> list[Planted]:
    def frozen(key: str = "ambush", how: str = "sendfile", **fields: Any) -> Record:
        return r("compare", 10, key=key, how=how, unsynced=[], began=10, wrong="old", **fields)

    def lagged(t: float, took: float) -> Record:
        return r("story", t + took, how="getcwd", rule="D4 names", known="W9", moves=[(t, t + took)], wrong="its old path")

    def padded(t: float, zeros: str) -> Record:
        return get(t, 20, "map", offset=0, wrong=f"20 bytes for 20, with 5 zeros in {zeros}")

    return [
        Planted("B3 fresh", get(2.6, 9)),
        Planted("B3 fresh, lazy", get(2.6, 0, "sendfile")),
        Planted("D1 unsynced", get(3.5, 10)),
        Planted("D3 unsynced, lazy", get(3.5, 10, "uring")),
        Planted("D3 unsynced, lazy", get(7, 10, "map")),
        Planted("B6 granted", get(2.6, 11)),
        Planted("B5 mtime", get(2.8, 10, "fstat", mtime=4)),
        Planted("B14 intact", get(4, 20, wrong="zeros")),
        Planted("B4 size", get(14, 10, "lseek")),
        Planted("B4 size", r("get", 9.2, key="grow", val=30, how="fstat", own=True)),
        Planted("B1 durable", dict(get(99, 0), who="audit")),
        Planted("D4 names", r("compare", 30, how="describe", name=True, unsynced=[], began=29, wrong="old mode")),
        Planted("B16 never undone", r("overtaken", 30, how="reopen", trail=[], wrong="old bytes")),
        Planted("D44 owners", r("story", 30, how="chmod", rule="D44 owners", wrong="done")),
        Planted(None, r("story", 30, how="chmod", rule="D44 owners")),
        *(
            Planted("B4 size", r("story", t, m, how="statx-cached", rule="B4 size", wrong="0, after 1"))
            for t, m in ((51, 0), (150, 0), (10, 0), (10, 1))
        ),
        # The concession of W9.
        Planted("D4 names", lagged(30, 0.04)),
        Planted(None, lagged(30, 0.06)),
        Planted(None, lagged(10, 0.04)),
        Planted("D4 names", dict(lagged(10, 0.06), moves=[])),
        Planted("D4 names", dict(lagged(10, 0.04), m=1)),
        Planted("D4 names", dict(lagged(40, 0.06), moves=[(30, 30.06)])),
        # That of W22.
        Planted("B3 fresh, lazy", frozen(short=True)),
        Planted("B3 fresh, lazy", frozen()),
        Planted("B3 fresh, lazy", frozen(key="stored")),
        Planted(None, frozen(key="stored", how="map")),
        Planted("B3 fresh, lazy", dict(get(10, 0, "sendfile"), m=0, own=True)),
        Planted("B14 intact", dict(get(10, 20, "sendfile", wrong="zeros"), m=0)),
        # An append overtakes the copy of a mapping.
        Planted(None, padded(3.05, "10..14")),
        Planted("B14 intact", padded(3.2, "10..14")),
        Planted("B14 intact", padded(3.05, "9..13")),
    ]


def order() -> list[Planted]:
    def log(ids: str, junk: int = 0, **fields: Any) -> Record:
        return r("log", 90, key="log", ids=list(ids), junk=junk, **fields)

    def guarded(t: float, way: str) -> Record:
        return r("guarded", t, key="lock", way=way, asked=20, locked=20.1)

    return [
        Planted(None, log("ab")),
        Planted("B1 durable", log("a")),
        Planted("D34 append", log("abb")),
        Planted("D34 append", log("ba")),
        Planted("D34 append", log("ab", junk=3)),
        Planted("D34 offset", log("ab", ends=[1, 3])),
        Planted(None, log("ab", ends=[1, 2])),
        Planted("B8 fenced", section(3, 2, 1)),
        Planted("D37 locks", section(2.2, 2, 2)),
        Planted("B8 fenced", guarded(23, "descriptor")),
        Planted("B8 fenced, by path", guarded(23, "path")),
        Planted(None, guarded(20.5, "path")),
        Planted("B8 fenced", r("intact", 23, 1, key="lock", way="descriptor", asked=21, wrong="another's token")),
        Planted("D32 one winner", r("race", 1, 2, key="n")),
        Planted("D32 one winner", r("race", 1, key="other", err="EEXIST")),
        Planted("D4 names", r("listing", 90, names=["x"])),
    ]


def delays() -> list[Planted]:
    def behind_a_link(t: float, m: int, key: str, by_path: bool = True) -> Record:
        return r("draft", t, m, 15.6, key=key, how="fstat", by_path=by_path)

    return [
        Planted("B10 bounded", r("sync", 30, took=4.5, how="fsync")),
        Planted("B10 bounded", r("sync", 51, took=13, how="syncfs")),
        Planted(None, r("sync", 229, took=20, how="fsync")),
        Planted("B10 bounded", r("sync", 242, took=9, how="fsync")),
        Planted("B10 bounded", r("sync", 229, took=20, how="syncfs")),
        Planted("B10 bounded", r("sync", 323, took=9, how="fsync")),
        Planted("D15 no hang", r("get", 401, 1, 15.6, key="shown", val=5, how="stat", own=False)),
        Planted(None, r("get", 401, 1, 15.6, key="unshown", val=5, how="stat", own=False)),
        Planted(None, behind_a_link(401, 1, "locked/f")),
        Planted("D15 no hang", behind_a_link(401, 1, "locked/f", by_path=False)),
        Planted("D15 no hang", behind_a_link(401, 1, "free/f")),
        Planted("D15 no hang", behind_a_link(401, 2, "locked/f")),
        Planted("D15 no hang", behind_a_link(400.8, 1, "locked/f")),
    ]


def failures() -> list[Planted]:
    evicted, refused = fault(600, 0.2, "evict", "mount-0"), r("story", 600.1, 1, how="flock", rule="D37 locks", err="EIO")
    killed, held, made = fault(700, 1, "kill", "mount-0"), r("held", 699.9, took=5), r("create", 703, key="new", err="EIO")
    del held["since"]
    return [
        # The holder of an exclusive lock outlives its mount, and has not closed the file.
        Planted(None, killed, held, made),
        Planted(None, killed, held, dict(made, op="get", how="read-rw")),
        *(Planted("D17 no failure", killed, dict(held, **other), made) for other in (dict(m=1), dict(t1=702.5), dict(t0=701.5))),
        Planted("D17 no failure", killed, held, dict(made, m=2)),
        Planted("D17 no failure", killed, held, dict(made, err="ENOSPC")),
        *(
            Planted("D17 no failure", killed, held, dict(made, op=op, how=how))
            for op, how in (("get", "read"), ("sync", "fsync"), ("draft", "stat"))
        ),
        Planted("D17 no failure", killed, held, dict(r("visit", 702), ok=True), made),
        Planted("D17 no failure", r("sync", 30, how="fsync", err="EIO")),
        Planted("D61 sound", dict(r("died", 5), key="server-0")),
        # The holder of a lost lock opens a file on another mount.
        Planted(None, evicted, dict(refused, holds_lock=dict(m=0, since=600))),
        Planted("D17 no failure", evicted, refused),
        Planted("D17 no failure", evicted, dict(refused, holds_lock=dict(m=2, since=600))),
        Planted("D17 no failure", evicted, dict(refused, holds_lock=dict(m=0, since=600), err="ENOLCK")),
        Planted("D17 no failure", evicted, dict(refused, holds_lock=dict(m=0, since=610), t0=610, t1=610.1, since=610)),
    ]


def inherited() -> list[Planted]:
    """Histories around a death of mount 0 at 1000 s."""

    def kill(t: float, forced: bool = False) -> Record:
        return dict(fault(t, 1, "kill", "mount-0"), forced=forced)

    def put(t: float, how: str = "wo", key: str = "grow.9") -> Record:
        return r("put", t, key=key, val=int(t), how=how)

    def audit(size: int) -> Record:
        return r("get", 2000, 1, who="audit", key="grow.9", val=size, how="fstat", own=False)

    def seen(how: str) -> Record:
        return r("get", 990, key="grow.9", how=how, own=False)

    def section(t: float, **fields: Any) -> Record:
        return r("section", t, key="count", locked=t, **fields)

    lost, refused = [put(990), put(999), kill(1000)], r("sync", 1010, how="syncfs", err="EIO")
    read = r("get", 1010, key="grow.9", how="read", own=True)
    link = r("draft", 1010, key="grow.9", how="link")
    stored = [put(990, "store"), r("sync", 991, key="grow.9", val=990, how="msync")]
    locked = [section(999, val=1, written=999), kill(1000)]
    fresh_start = [kill(800), dict(r("visit", 810), ok=True)]
    lawful, wrong_failure, wrong_success = (
        functools.partial(Planted, rule, *fresh_start) for rule in (None, "D17 no failure", "D25 inherited")
    )
    return [
        lawful(*lost, refused, audit(990)),
        lawful(*lost, dict(read, err="EIO")),
        lawful(*lost, dict(refused, how="fsync", key="grow.9")),
        lawful(put(990, "store"), kill(1000), refused),
        lawful(*stored, kill(1000, forced=True), refused),
        wrong_failure(*stored, kill(1000), refused),
        # The file was only read.
        *(wrong_failure(seen(how), kill(1000), dict(read, err="EIO")) for how in ("sendfile-rw", "uring-rw", "map-rw")),
        wrong_failure(seen("sendfile-rw"), kill(1000), dict(read, how="map", err="EFAULT")),
        wrong_failure(*lost, dict(read, how="lseek", err="EIO")),
        lawful(seen("read-rw"), seen("splice"), kill(1000, forced=True), dict(read, err="EIO")),
        *(wrong_failure(seen(how), kill(1000, forced=True), dict(read, err="EIO")) for how in ("read-rw", "splice")),
        wrong_failure(*lost, dict(refused, m=2)),
        wrong_failure(*lost, dict(refused, how="fsync", key="other")),
        wrong_failure(*lost, dict(refused, err="ENOSPC")),
        wrong_failure(*lost, dict(read, how="stat", err="EIO")),
        wrong_failure(*lost, dict(put(1010), err="EIO")),
        wrong_failure(*lost, dict(r("visit", 1005), ok=True), refused),
        lawful(*lost, r("story", 1010, key="grow.9", how="link", rule="D4 names", err="EIO")),
        lawful(*lost, r("draft", 1010, key="grow.9", how="read", err="EIO")),
        wrong_failure(*lost, r("story", 1010, key="other", how="link", rule="D4 names", err="EIO")),
        wrong_failure(*lost, r("draft", 1010, key="grow.9", how="write", err="EIO")),
        lawful(*lost, dict(link, err="EIO")),
        wrong_failure(*lost, dict(link, err="EIO", linked=True)),
        wrong_failure(*lost, dict(link, err="EIO", key="other")),
        wrong_success(*lost, dict(link, linked=True), audit(990)),
        # A name can be made beside it, and its directory can be synced.
        wrong_failure(*lost, r("draft", 1010, key="stamped", how="mkdir", err="EIO")),
        wrong_failure(*lost, dict(refused, how="fsync", of="stamped")),
        # The audit finds the file whole.
        wrong_failure(*lost, refused, audit(999)),
        wrong_failure(
            r("append", 999, key="log.9", id="z"), kill(1000), refused, r("log", 2000, who="audit", key="log.9", ids=["z"], junk=0)
        ),
        # Something had covered the write.
        wrong_failure(put(990), put(999, "sync"), kill(1000), refused),
        wrong_failure(put(990), r("sync", 999, how="syncfs"), kill(1000), refused),
        wrong_failure(section(999, val=1, written=999, done=999.1), kill(1000), refused),
        wrong_failure(r("draft", 990, key="draft"), r("put", 999, key="published", val=1, how="rename", name=True), kill(1000), refused),
        wrong_failure(
            put(980, "store"),
            r("sync", 981, key="grow.9", val=980, how="msync"),
            dict(r("draft", 991), since=990),
            kill(1000, forced=True),
            refused,
        ),
        # No data was written since the last acknowledgement.
        wrong_failure(r("draft", 999, key="a", how="chown"), kill(1000), refused),
        wrong_failure(put(990), r("acknowledge", 995), kill(1000), refused),
        # A section may fail in its read or its sync, but not in its lock, write or unlock.
        lawful(*locked, section(1010, err="EIO")),
        lawful(*locked, section(1010, val=1, written=1010, err="EIO")),
        wrong_failure(*locked, r("section", 1010, key="count", err="EIO")),
        wrong_failure(*locked, section(1010, val=1, err="EIO")),
        wrong_failure(*locked, section(1010, val=1, written=1010, done=1010.1, err="EIO")),
        wrong_success(*lost, r("sync", 1010, how="syncfs"), audit(990)),
        wrong_success(*lost, dict(read, val=990, offset=0), audit(990)),
        wrong_success(*lost, r("sync", 1010, key="grow.9", val=990, how="fsync"), audit(990)),
        lawful(*lost, dict(r("visit", 1005, 1), ok=True), r("sync", 1010, how="syncfs"), audit(990)),
    ]


def self_test() -> int:
    planted, misjudged = answers() + order() + delays() + failures() + inherited(), 0
    for it in planted:
        if (found := sorted(judge(Timeline(LAWFUL + it.records)).broken)) != ([it.rule] if it.rule else []):
            print(f"{found} for {it.rule}: {it.records}")
            misjudged += 1
    print(f"{len(planted) - misjudged} of {len(planted)} planted histories were judged rightly")
    return int(bool(misjudged))
