#!/usr/bin/env python3
"""plant.py RUN:  spoil a record that has passed, in one way at a time. The judge must name the promise that each breaks."""
import pickle, sys
from multiprocessing import Pool
from judge import *

CLEAN = pickle.dumps(Record(sys.argv[1]))


def pick(j: Judge, op: str, test: Any = lambda c: True, **same: Any) -> dict:
    """A call from the middle of the run, which is far from every loss of a mount."""
    quiet = lambda c: not any(j.loss(m, c["t0"] - 3, c["t1"] + RISK + 1) for m in range(MOUNTS))
    found = [c for c in fine(j.op[op]) if all(c.get(k) == v for k, v in same.items()) and quiet(c) and test(c)]
    return found[len(found) // 2]


def stale(how: str, part: str, synced: bool = True) -> Any:
    """Have a read give the version before the last that was synced, or before one that had only returned."""
    def plant(j: Judge) -> None:
        puts = {(p["key"], p["v"]): p for p in j.op["put"]}

        def suits(c: dict) -> bool:
            p = puts.get((c["key"], c["got"][0]))
            return part in c["key"] and p and p["t1"] < c["t0"] and (j.durable(p) < c["t0"]) == synced and p["m"] != c["m"]

        c = pick(j, "get", suits, how=how)
        c["got"] = [max([1] + [v for key, v in puts if key == c["key"] and v < c["got"][0]])]
    return plant


def drop(synced: bool) -> Any:
    def plant(j: Judge) -> None:
        a = pick(j, "append", lambda c: (j.durable(c) < NEVER) == synced)
        j.final["logs"][a["path"]] = [r for r in j.final["logs"][a["path"]] if r[0] != a["v"]]
    return plant


def twice(j: Judge) -> None:
    log = j.final["logs"][pick(j, "append")["path"]]
    log.append(log[-1])


def shrink(j: Judge) -> None:
    first = {}
    for s in fine(j.op["stat"]):
        first.setdefault(s["path"], s["t1"])
    pick(j, "stat", lambda c: "slots" in c["path"] and first[c["path"]] < c["t0"])["got"]["size"] -= 1


def two_holders(j: Judge) -> None:
    lock = pick(j, "lock", shared=False)
    next(c for c in j.op["close"] + j.op["unlock"] if c.get("section") == lock["section"])["t0"] += 6
    for c in j.op["unlock"]:
        c["t0"] += 6 * (c["section"] == lock["section"])


def half_a_rename(j: Judge) -> None:
    tree = j.snapshots[1]["view"]["tree"]
    del tree[next(p for p in tree if p.startswith("all/t") and p.rsplit("/", 1)[1].startswith("f1."))]


def victims(op: str) -> Any:
    return lambda j: [c.update(err=None) for c in j.op[op]]


def late(j: Judge) -> None:
    c = fine(j.op["sync"])[0]
    c["t1"] = c["t0"] + 4.1


def unhear(j: Judge) -> None:
    e = j.record.events[len(j.record.events) // 2]
    j.record.followed = [f for f in j.record.followed if f["time"] != e["time"]]


def forget_event(j: Judge) -> None:
    path = "/v/" + pick(j, "make")["path"]
    j.record.events[:] = [e for e in j.record.events if (e["event"], e.get("path")) != ("create", path)]


def flip(j: Judge) -> None:
    pick(j, "tail", lambda c: c["got"][0])["got"][1] ^= 1


def unmake(j: Judge) -> None:
    made = {c["path"]: c["t1"] for c in fine(j.op["make"])}
    gone = {c["path"]: c["t0"] for c in j.op["remove"]}
    pick(j, "exists", lambda c: made[c["path"]] < c["t0"] and gone.get(c["path"], NEVER) > c["t1"]).update(err="ENOENT", expected=True)


def second_winner(j: Judge) -> None:
    path = pick(j, "race", lambda c: c["group"] == "all")["path"]
    for c in j.op["race"]:
        if c["path"] == path:
            c["err"] = None


PLANTS = [
    ("P1", "a read lacks a synced write", stale("read", "small")), ("P1", "a synced append is gone", drop(True)),
    ("P2", "a read lacks a write that had returned", stale("read", "large", False)), ("P3", "a size goes back", shrink),
    ("P4", "an unsynced append of a healthy mount is gone", drop(False)), ("P5a", "a sync fails", lambda j: pick(j, "sync").update(err="EIO")),
    ("P5b", "a sync is late", late), ("P7", "sendfile is stale", stale("sendfile", "small", False)), ("P8", "a name is missing", unmake),
    ("P8", "a replaced frame is opened", stale("open", "")), ("P9", "a directory's mtime is old", stale("stat", "dir")),
    ("P10", "a slot holds zeros", lambda j: pick(j, "get", how="read", key="all/slots/small#0").update(got=[0])),
    ("P11", "a bit of a log differs", flip), ("P12", "a frame is cut short", lambda j: pick(j, "get", how="open").update(got=[-1])),
    ("P13", "an append lands twice", twice), ("P14", "an offset is wrong", lambda j: pick(j, "append")["got"].__setitem__(1, 1)),
    ("P15", "a race has two winners", second_winner), ("P18", "a synced store is not read", stale("read", "mapped")),
    ("P20", "a mapping lags behind a sync", stale("mapping", "small")),
    ("P21", "a listing repeats a name", lambda j: (got := pick(j, "list", path="all/tiles")["got"]).append(got[0])),
    ("P22", "a refused append shows", lambda j: pick(j, "append").update(err="EIO")),
    ("P23", "a lost write appears", lambda j: [c.update(got=0) for c in j.op["heir-read"]]),
    ("P24", "an old descriptor writes", victims("old-write")),
    ("P25", "a loss is not reported", victims("own-read")),
    ("P26", "a lock has two holders", two_holders), ("P27", "a holder reads an old count", lambda j: pick(j, "count").update(got=0)),
    ("P28", "a snapshot lacks a write", lambda j: j.snapshots[-1]["view"]["values"].update({"pair/slots/small#0": [1]})),
    ("P29", "a snapshot has half a rename", half_a_rename), ("P30", "an event is missing", forget_event), ("P31", "the follower misses an event", unhear),
    ("P32", "a finished task's file is gone", lambda j: j.final["values"].update({p: [-1] for p in j.final["values"] if "/tasks/" in p})),
    ("P33", "a copy is damaged", lambda j: pick(j, "result").update(got=-1)),
    ("P34", "usage is off by one", lambda j: (v := j.noted["usage"][0]["said"]["volumes"][0]).update(bytes=v["bytes"] + 1)),
    ("P35", "a file differs after a restart", lambda j: j.finals[-1]["view"]["tree"]["source"].update(crc=0)),
]


def attempt(n: int) -> bool:
    promise, what, plant = PLANTS[n]
    judge = Judge(pickle.loads(CLEAN))
    plant(judge)
    broken = judge.run().broken
    print("noticed" if promise in broken else "MISSED ", promise, what, sorted(broken), flush=True)
    return promise in broken


assert not Judge(pickle.loads(CLEAN)).run().broken, "take a record that passes"
noticed = Pool(4, maxtasksperchild=1).map(attempt, range(len(PLANTS)), 1)
print(sum(noticed), "of", len(PLANTS), "noticed")
sys.exit(not all(noticed))
