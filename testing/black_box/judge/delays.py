"""The rules for how long a call may take."""

import os

from black_box.judge.timeline import Timeline
from black_box.judge.verdict import Verdict
from black_box.record import Record, SIZES, Window, covered, meets


def meets_buffered_writes(timeline: Timeline, r: Record) -> bool:
    """Whether another mount had written the file just before it fell silent, and no sync or look at its size had committed that."""
    for m, windows in list(timeline.silent.items()):
        for a in (a for a, b in windows if m != r["m"] and a <= r["t1"] and r["t0"] <= max(b, a + 2 * timeline.W)):
            last = [
                it
                for it in timeline.history
                if it.get("m") == m
                and it.get("key", it.get("log", it.get("of", 0))) == r.get("key")
                and it["t0"] <= a + timeline.R
                and a - timeline.R <= it["t1"]
            ]
            written = max((it["t1"] for it in last if it["op"] in ("put", "append", "change")), default=None)
            if written is not None and not any(
                (it.get("how") in SIZES or it["op"] == "sync") and "err" not in it and written < it["t0"] and it["t1"] < a for it in last
            ):
                return True
    return False


def links_ahead(timeline: Timeline, r: Record) -> list[Window]:
    """Linux has a link lock its new name's directory, and then wait for its file's writers. No name there can be looked up meanwhile."""
    return [
        (it["t0"], it["t1"])
        for it in timeline.ops["draft"]
        if r.get("by_path") and it["m"] == r["m"] and it["t0"] < r["t0"] and it.get("into") == os.path.dirname(r["key"])
    ]


def times(timeline: Timeline, verdict: Verdict) -> None:
    R, W = timeline.R, timeline.W
    for r in timeline.history:
        if "since" in r and r["op"] not in ("section", "take") and not r["who"].startswith("audit"):
            rule, took = "B10 bounded" if r["op"] == "sync" else "D15 no hang", r["t1"] - r["t0"]
            if took <= R + 2:
                verdict.checked[rule] += 1
                continue
            faults = [f for f in timeline.faults if f["t0"] <= r["t1"] and f["t1"] >= r["t0"] - R - 2]
            k = max(1, sum(len(f["nodes"]) for f in faults))
            w = meets(timeline.dead, r["t0"], r["t1"]) or any(
                meets(windows, r["t0"], r["t1"]) for m, windows in list(timeline.silent.items()) if m != r["m"]
            )
            known = (
                w
                and r.get("how") == "syncfs"
                and took <= k * (R + 2 + W)
                and any(
                    it.get("m") == r["m"]
                    and it["t0"] < r["t1"] < it["t1"] + 0.5
                    and it["t1"] - it["t0"] > R
                    and str(it.get("how")).startswith(("store", "map"))
                    for it in timeline.history
                )
            )
            w &= r.get("how") not in ("syncfs", "stat", "fstat", "statx") or (r["how"] != "syncfs" and meets_buffered_writes(timeline, r))
            away = covered(
                timeline.outage + timeline.frozen[r["m"]] + timeline.cut[r["m"]] + timeline.down[r["m"]] + links_ahead(timeline, r),
                r["t0"],
                r["t1"],
            )
            # Other operations are several calls, each of which may wait behind a lock of the kernel's.
            bound = away + (k * (R + 2) + w * k * W) * (1 if r["op"] == "sync" else 3)
            verdict.say(rule, took <= bound, r, f"it took {took:.1f} s, and the bound is {bound:.1f} s", "H25" if known else None)
    for r in timeline.ops["hang"]:
        verdict.say(
            "B10 bounded" if '"sync"' in r["call"] else "D15 no hang",
            False,
            r,
            f"{r['call']} had not returned {r['seconds']} s after the last fault: {r['stack']}",
        )
