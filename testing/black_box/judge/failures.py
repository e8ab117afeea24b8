"""The rules for what may fail, and for what must."""

from black_box.judge.inheritance import DYING
from black_box.judge.timeline import Timeline
from black_box.judge.verdict import Verdict
from black_box.record import Record, SIZES, Window, meets


def inherited(timeline: Timeline, verdict: Verdict) -> None:
    for r, file in timeline.inheritance.vouchers(timeline.live):
        verdict.say("D25 inherited", "err" in r, r, f"it succeeded, though {file} lacks a write of the last mount")


def fences(timeline: Timeline, m: int) -> list[Window]:
    """When an exclusive lock had died with this mount, and its holder still had the file open. An acknowledgement ends that too."""
    acknowledgements = [r for r in timeline.ops["visit"] if r["m"] == m and r["ok"]]
    return [
        (death, min([held["t1"]] + [r["t1"] for r in acknowledgements if r["t0"] > death]))
        for death, _ in timeline.down[m]
        for held in timeline.ops["held"]
        if held["m"] == m and held["t0"] < death + DYING and death < held["t1"]
    ]


def is_change(r: Record) -> bool:
    """Whether a lost lock can stop it. To open a file for reading and writing counts."""
    how = str(r.get("how"))
    if r["op"] in ("get", "compare"):
        return how == "copy" or how.endswith("rw")
    if r["op"] == "draft":
        return how not in (*SIZES, "read")
    return r["op"] in ("create", "put", "append", "change", "take") or "holds_lock" in r


def failures(timeline: Timeline, verdict: Verdict) -> None:
    fenced = {m: fences(timeline, m) for m in list(timeline.down)}
    for r in timeline.history:
        if "since" not in r or (r["op"] == "race" and r.get("err") == "EEXIST") or not timeline.live(r):
            continue
        since = r["since"] - 3 * (r.get("how") == "copy")
        excused = meets(timeline.expired[r["m"]], since, r["t1"]) or meets(timeline.full, r["t0"], r["t1"])
        excused |= "err" in r and timeline.inheritance.excuses(r)
        excused |= r.get("err") == "EIO" and is_change(r) and meets(fenced.get(r["m"], []), r["t0"], r["t1"])
        if r.get("err") == "EIO" and (held := r.get("holds_lock")):
            # A process that has lost a lock on one mount can open no file for reading and writing on another.
            excused |= meets(timeline.expired[held["m"]], held["since"], r["t1"])
        excused |= r["op"] == "change" and any(timeline.unheard(m, t, r["t1"]) for m, t in r["unsynced"])
        verdict.say(
            "D17 no failure",
            "err" not in r or (excused and not r["who"].startswith("audit")),
            r,
            f"it failed with {r.get('err')}",
            "W1302" if "err" in r and timeline.inheritance.shows_w1302(r) else None,
        )


def soundness(timeline: Timeline, verdict: Verdict) -> None:
    for r in timeline.ops["died"]:
        verdict.say("D61 sound", False, r, "it died unasked")
    for r in timeline.ops["fsck"]:
        verdict.say("D61 sound", r["ok"], r, r["text"])
