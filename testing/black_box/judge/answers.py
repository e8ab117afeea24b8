"""The rules for what a read, a size or a time may show."""

import bisect, re
from collections.abc import Callable

from black_box.judge.timeline import Timeline
from black_box.judge.verdict import Verdict
from black_box.linux import PAGE
from black_box.record import EXACT, Floor, LAZY, MAPPED, Record, group, meets


def forced(timeline: Timeline, r: Record) -> str | None:
    """Only a mount's own process is ever frozen here. Its deputy has reads wait, and drops mapped pages unless a dirty page or a call is in the way."""
    path = r.get("key", "").split("@")[0]
    for a, b in timeline.frozen[r["m"]] if r.get("how") in MAPPED else ():
        # A read that has waited for the mount to wake is the mount's to answer.
        if a <= r["t1"] and (r["t1"] <= b or b - 0.01 < r["t0"] <= b + 0.5):
            is_early = r.get("short") or "grow" in path
            if "grow" in path and ("wrong" in r or r["own"]):
                return "W22" if "wrong" not in r else None
            for it in timeline.by_file[r["m"], path]:
                is_dirty = str(it.get("how")).startswith("store") and it["t1"] > a - 2 * timeline.R
                is_waiting = (is_early or it.get("how") in EXACT + LAZY + MAPPED) and (it["t1"] >= b or a - 0.1 < it["t1"] < a)
                if it is not r and it["t0"] < r["t1"] and (is_dirty or is_waiting):
                    return "W22"
    return None


def without_old_padding(r: Record, puts: list[Record]) -> Record:
    """A copy of a mapping is no atomic read. If an append overtakes it, it has the old padding and then the new bytes. It is then judged as a read of the old size."""
    if r["how"] in MAPPED and "offset" in r and (zeros := re.search(r"with \d+ zeros in (\d+)\.\.(\d+)$", r.get("wrong", ""))):
        first, last = (r["offset"] + int(it) for it in zeros.groups())
        for size, put in zip([0] + [it["val"] for it in puts], puts):
            if size == first and first // PAGE == last // PAGE and put["t0"] < r["t1"] and r["t0"] < put["t1"]:
                return {k: v for k, v in dict(r, val=first).items() if k != "wrong"}
    return r


def stale(r: Record, floor: Record, verb: str) -> Callable[[], str]:
    return lambda: (
        f"{r['val']} for {floor['val']}, {r['t0'] - floor['t1']:.3f} s after mount {floor['m']} had {verb} that by {floor['how']}"
    )


def went_back(r: Record, floor: Record, field: str) -> Callable[[], str]:
    return lambda: (
        f"{field} is {floor[field] - r[field]} below what mount {floor['m']} had shown by {floor['how']} {r['t0'] - floor['t1']:.3f} s before"
    )


def values(timeline: Timeline, verdict: Verdict) -> None:
    """Sizes of growing files, numbers in slots, versions of published files, and mtimes: none may be old, or go back."""
    puts, syncs = (
        group(timeline.ops["put"], lambda r: r["key"]),
        group((r for r in timeline.ops["sync"] if "key" in r and timeline.vouches(r)), lambda r: r["key"]),
    )
    for key, gets in group(filter(timeline.answered, timeline.ops["get"]), lambda r: r["key"]).items():
        done, begun = [r for r in puts[key] if "err" not in r and timeline.live(r)], sorted((r["t0"], r["val"]) for r in puts[key])
        sized = "@" not in key and "published" not in key
        durable = syncs[key] + [r for r in done if r["how"] == "sync" or r.get("name")]
        synced, returned, stored = Floor(durable), Floor(r for r in done if r["how"] != "store"), Floor(done)
        exact = [r for r in gets if r["how"] not in LAZY + MAPPED and not r.get("torn")]
        floors = {
            field: [(m, Floor(rs, field)) for m, rs in group(exact, lambda r: r["m"] if r["own"] else None).items()]
            for field in ("val", "mtime")
        }
        for r in (without_old_padding(it, puts[key]) for it in gets):
            lazy, val = r["how"] in LAZY + MAPPED, r.get("val")
            verdict.say("B14 intact", "wrong" not in r, r, r.get("wrong"), forced(timeline, r))
            if r.get("torn"):
                # Bytes may be mixed only while a write runs, and a store runs until it has been synced.
                last = begun[bisect.bisect_left(begun, (r["t1"], 0)) - 1] if begun else (0, 0)
                floor = synced.at(r["t0"])
                verdict.say(
                    "B14 intact", not floor or floor["val"] < last[1], r, "it is torn, though no write was under way", forced(timeline, r)
                )
            if val is None:
                continue
            if begun and r.get("offset") != val:
                most = begun[i - 1][1] if (i := bisect.bisect_left(begun, (r["t1"], 0))) else 0
                verdict.say("B6 granted", val <= most, r, f"{val}, but only {most} had been written")
            if floor := synced.at(r["t0"]):
                verdict.say(
                    "B1 durable" if r["who"].startswith("audit") else "B3 fresh, lazy" if lazy else "B3 fresh",
                    val >= floor["val"],
                    r,
                    stale(r, floor, "synced"),
                    forced(timeline, r),
                )
                if val < floor["val"]:
                    continue
            if (
                floor := (stored if r["own"] and not lazy else returned).at(r["t0"] - (2.5 if r["how"] in MAPPED and not r["own"] else 0))
            ) and not timeline.unheard(floor["m"], floor["t0"], r["t1"]):
                verdict.say(
                    "D3 unsynced, lazy" if lazy else "D1 unsynced", val >= floor["val"], r, stale(r, floor, "written"), forced(timeline, r)
                )
                if val < floor["val"]:
                    continue
            for field in ("val", "mtime") if not lazy else ():
                for m, seen in floors[field] if r.get(field) is not None else ():
                    if floor := seen.at(r["t0"]):
                        # What a writer's own mount has shown may have been unsynced. A store reaches others only when it is written back.
                        if m is None or not (meets(timeline.expired[m], floor["t0"] - timeline.R, r["t1"]) or (m != r["m"] and "@" in key)):
                            verdict.say(
                                "B5 mtime" if field == "mtime" else "B4 size" if sized else "B3 no way back",
                                r[field] >= floor[field],
                                r,
                                went_back(r, floor, field),
                            )


def comparisons(timeline: Timeline, verdict: Verdict) -> None:
    for r in timeline.ops["compare"]:
        if not timeline.answered(r):
            continue
        audit, name = r["how"] == "audit", r.get("name")
        # Unsynced bytes of a mount that has been silent may be missed or lost.
        excused = (
            any(timeline.unheard(m, r["began"] if name else t, r["t1"]) for m, t in r["unsynced"])
            if not name
            else any(timeline.unheard(m, t - 3, r["t1"]) or meets(timeline.expired[m], r["began"], r["t1"]) for m, t in r["unsynced"])
            and r["how"].startswith(("describe", "held"))
            and "names" not in r.get("wrong", "")
        )
        excused |= any(meets(it, r["began"], r.get("ended", r["t1"])) for it in timeline.acks.values())
        if not excused:
            rule = (
                "B1 durable"
                if audit
                else "D4 names"
                if name
                else "B5 mtime"
                if r.get("times")
                else "D1 unsynced"
                if r["unsynced"]
                else "B3 fresh, lazy"
                if r["how"] in LAZY + MAPPED
                else "B3 fresh"
            )
            verdict.say(rule, "wrong" not in r, r, lambda: f"{r['wrong']}, after {r.get('trail')}", forced(timeline, r))


def overtaken(timeline: Timeline, verdict: Verdict) -> None:
    for r in filter(timeline.answered, timeline.ops["overtaken"]):
        verdict.say("B16 never undone", "wrong" not in r, r, lambda: f"{r['wrong']}, after {r['trail']}")


def stories(timeline: Timeline, verdict: Verdict) -> None:
    """Calls that have one right answer, whatever the faults, unless three servers have taken an earlier one with them."""
    trouble = [(f["t0"], f["t1"] + timeline.R + 2) for f in timeline.faults] + timeline.starved
    for r in filter(timeline.answered, timeline.ops["story"]):
        if "calm_since" in r and meets(trouble, r["calm_since"], r["t1"]):
            continue
        if r.get("needs_log") and meets(timeline.full, r["unsynced"][0][1], r["t1"]):
            continue  # An unlock that the store has refused is made later.
        if not any(timeline.unheard(m, t, r["t1"]) for m, t in r.get("unsynced", ())):
            # Another mount's fault is no cause.
            own = [
                (f["t0"], f["t1"] + timeline.R + 2)
                for f in timeline.faults
                if any(it == f"mount-{r['m']}" or not it.startswith("mount-") for it in f["nodes"])
            ] + timeline.starved
            # A rename waits for 50 ms at least before it gives up on a mount that it can reach, and one that is left in peace catches up.
            is_conceded = r.get("known") == "W9" and any(
                (b - a >= 0.05 or meets(own, a, b)) and (r["t0"] <= b + timeline.R + 2 or meets(trouble, b, r["t0"])) for a, b in r["moves"]
            )
            verdict.say(r["rule"], "wrong" not in r, r, r.get("wrong"), (is_conceded and r.get("known")) or forced(timeline, r))
