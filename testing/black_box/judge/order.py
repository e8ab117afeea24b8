"""The rules for the order of appends, of the holders of a lock, and of those who race for a name."""

import collections

from black_box.judge.timeline import Timeline
from black_box.judge.verdict import Verdict
from black_box.record import Floor, Record, group, meets


def appends(timeline: Timeline, verdict: Verdict) -> None:
    tried, synced = (
        group(timeline.ops["append"], lambda r: r["key"]),
        {it for r in timeline.ops["sync"] if timeline.vouches(r) for it in r.get("ids", ())},
    )
    for log in (r for r in timeline.ops["log"] if "err" not in r):
        seen: collections.Counter[str] = collections.Counter(log["ids"])
        by_id = {r["id"]: r for r in tried[log["key"]]}
        latest: Record = {}
        for name, r in by_id.items():
            needed = name in synced or ("err" not in r and not meets(timeline.lossy[r["m"]], r["since"], r["t1"] + 2 * timeline.W))
            verdict.say(
                "B1 durable" if name in synced and not seen[name] and r.get("how") != "append-vector" else "D34 append",
                seen[name] == 1 or (not seen[name] and not needed),
                r,
                f"record {name} is there, whole, {seen[name]} times",
            )
        for name in seen:
            r = by_id.get(name, {})
            verdict.say(
                "D34 append",
                r and (not latest or "err" in r or r["t1"] >= latest["t0"]),
                r or log,
                lambda: f"record {name} lies after {latest.get('id')}, which began later",
            )
            latest = r if r and (not latest or r["t0"] > latest["t0"]) else latest
        # After a loss, what the writer was told may have counted bytes that are gone.
        for name, end in zip(log["ids"], log.get("ends", ())):
            if "end" in (r := by_id.get(name, {})) and not meets(timeline.expired[r["m"]], r["since"], r["t1"]):
                rival = r["end"] != end and any(it["m"] != r["m"] and it["t0"] < r["t1"] and r["t0"] < it["t1"] for it in by_id.values())
                verdict.say(
                    "D34 offset",
                    r["end"] == end,
                    r,
                    f"it left the offset at {r['end']}, but its record ends at {end}",
                    "W4" if rival else None,
                )
        verdict.say("D34 append", not log["junk"], log, f"{log['junk']} bytes belong to no whole record")


def locks(timeline: Timeline, verdict: Verdict) -> None:
    for key, sections in group((r for r in timeline.ops["section"] if "val" in r), lambda r: r["key"]).items():
        done = [r for r in sections if "done" in r]
        floor = Floor(dict(r, t1=r["done"]) for r in done)
        for r in sections:
            if (last := floor.at(r["locked"])) and not meets(timeline.expired[r["m"]], r["since"], r["t1"]):
                verdict.say(
                    "B8 fenced", r["val"] > last["val"], r, f"it read {r['val']} under the lock, after {last['val'] + 1} had been synced"
                )
        for val, rivals in group(done, lambda r: r["val"]).items():
            verdict.say(
                "B8 fenced",
                len(rivals) == 1,
                rivals[-1],
                f"mounts {[r['m'] for r in rivals]} each read {val} under the lock, and synced {val + 1}",
            )
        done.sort(key=lambda r: r["locked"])
        for a, b in zip(done, done[1:]):
            verdict.say(
                "D37 locks",
                b["locked"] >= a["done"] or meets(timeline.expired[a["m"]], a["locked"], a["done"]),
                b,
                f"it got the lock while mount {a['m']} had it",
            )


def guards(timeline: Timeline, verdict: Verdict) -> None:
    for key, changes in group((r for r in timeline.ops["guarded"] if "err" not in r), lambda r: r["key"]).items():
        takes = [r for r in timeline.ops["take"] if r["key"] == key and "err" not in r]
        for r in changes:
            # A mount that has expired meanwhile may be telling of a lock that it had before this holder.
            successor: Record = next(
                (
                    it
                    for it in takes
                    if r["locked"] < it["t1"] < r["t0"]
                    and (it["t0"] > r["locked"] or not meets(timeline.expired[it["m"]], it["t0"], it["t1"]))
                ),
                {},
            )
            verdict.say(
                "B8 fenced" + ", by path" * (r["way"] == "path"),
                not successor,
                r,
                lambda: f"it succeeded, {r['t0'] - successor['t1']:.3f} s after mount {successor['m']} had got its lock",
            )
    for r in timeline.ops["intact"]:
        if "err" not in r and not meets(timeline.expired[r["m"]], r["asked"], r["t1"]):
            verdict.say("B8 fenced" + ", by path" * (r["way"] == "path"), "wrong" not in r, r, r.get("wrong"))


def races(timeline: Timeline, verdict: Verdict) -> None:
    there = {name for r in timeline.ops["listing"] for name in r.get("names", ())}
    for key, racers in group(timeline.ops["race"], lambda r: r["key"]).items():
        winners = [r for r in racers if "err" not in r]
        for r in racers:
            if r.get("err") == "EEXIST":
                verdict.say(
                    "D32 one winner",
                    any(x.get("err") != "EEXIST" and x["t0"] <= r["t1"] for x in racers),
                    r,
                    "EEXIST, but nobody had made it",
                )
        if winners:
            verdict.say("D32 one winner", len(winners) == 1, winners[-1], f"mounts {[r['m'] for r in winners]} all won")
            if there:
                verdict.say("D4 names", key in there, winners[0], "the name is gone")
