#!/usr/bin/env python3
"""judge.py RUN:  judge what check.py has recorded. The names P1 to P36 are those of journal/last-independent-check.md."""
import glob, json, sys
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from typing import Any, Iterable
from content import *

R, W, NEVER = 2, 20, float("inf")
RISK = 8  # A write this many seconds before its mount is lost may still have been in its buffer.


def lines(path: str) -> list[dict]:
    return [json.loads(line) for line in open(path) if line.endswith("}\n")]


class Record:
    def __init__(self, run: str) -> None:
        calls: dict[str, dict] = {}
        for path in glob.glob(f"{run}/record/*"):
            for line in lines(path):
                calls.setdefault(line["id"], dict(t1=NEVER, err=None, got=None)).update(line)
        self.calls = sorted(calls.values(), key=lambda c: c["t0"])
        self.notes = lines(f"{run}/operator")
        died = {n["pid"]: n for n in self.notes if n["what"] == "exit" and n["status"] < 0}
        for c in self.calls:
            death = died.get(int(c["id"].split(".")[0]))
            if c["t1"] == NEVER:
                c.update(err=f"signal {-death['status']}", t1=death["t1"]) if death else c.update(err="unfinished")
        self.events = json.load(open(f"{run}/events"))["events"]
        self.followed = [e for e in lines(f"{run}/followed") if "event" in e]
        self.logs = {path[len(run) + 1 :]: open(path, "rb").read() for path in glob.glob(f"{run}/*/logs/*")}


class Latest:
    """The greatest value that was known before a time."""

    def __init__(self, pairs: Iterable[tuple]) -> None:
        ordered = sorted(pairs)
        self.times, self.best = [t for t, _ in ordered], list(accumulate((v for _, v in ordered), max))

    def before(self, t: float) -> int:
        n = bisect_left(self.times, t)
        return self.best[n - 1] if n else 0


def grouped(calls: Iterable[dict], field: str) -> dict:
    groups = defaultdict(list)
    for c in calls:
        groups[c[field]].append(c)
    return groups


def fine(calls: Iterable[dict]) -> list[dict]:
    return [c for c in calls if not c["err"]]


class Judge:
    def __init__(self, record: Record) -> None:
        self.record, self.op, self.noted = record, grouped(record.calls, "op"), grouped(record.notes, "what")
        self.faults, self.finals = self.noted["fault"], self.noted["final"]
        self.final = self.finals[0]["view"]
        self.judged, self.conceded, self.broken = Counter(), Counter(), defaultdict(list)
        self.synced = {(c["m"], v): c["t1"] for c in reversed(fine(self.op["sync"])) for v in c["covers"]}
        self.snapshots = [s for s in self.noted["snapshot"] if "error" not in s["view"]]
        self.slowest: dict[str, float] = {}

    def run(self) -> "Judge":
        for part in (self.registers, self.appends, self.sizes, self.names, self.races, self.tokens, self.locks, self.tasks,
                     self.victims, self.errors, self.times, self.events, self.wholes):
            part()
        return self

    def hold(self, promise: str, kept: Any, *why: Any) -> None:
        self.judged[promise] += 1
        if not kept:
            self.broken[promise].append(why)

    def loss(self, m: int, t0: float, t1: float) -> dict | None:
        """The death, expiry or eviction of mount m that falls between two times, counted until its losses were acknowledged."""
        return next((f for f in self.faults if f["loses"] and m in f["mounts"] and t0 < f["t2"] + 0.5 and t1 > f["t0"]), None)

    def risk(self, w: dict) -> float:
        """From when a write that has returned may be missing, unless it was synced."""
        loss = self.loss(w["m"], w["t0"], w["t1"] + RISK)
        return loss["t0"] if loss else NEVER

    def durable(self, w: dict) -> float:
        return NEVER if w["err"] else w["t1"] if w.get("durable") else self.synced.get((w["m"], w["v"]), NEVER)

    def unknown(self, c: dict) -> bool:
        """A change that has failed may have been made only if its mount or its caller was killed."""
        killed = any(f["kind"] == "kill" and c["m"] in f["mounts"] and c["t0"] < f["t1"] and c["t1"] > f["t0"] for f in self.faults)
        return bool(c["err"]) and not c.get("expected") and (killed or c["err"].startswith("signal"))

    def views(self) -> list[dict]:
        return [dict(s, how="snapshot", m=None) for s in self.snapshots] + [dict(f, how="final", m=None, unflushed=0) for f in self.finals]

    def registers(self) -> None:
        """Slots, frames and attributes. Each has one writer, whose versions grow."""
        gets = grouped(fine(self.op["get"]), "key")
        for key, puts in grouped(self.op["put"], "key").items():
            writer, stores = puts[0]["m"], puts[0].get("store")
            by_version = {p["v"]: p for p in puts}
            durable = Latest((self.durable(p), p["v"]) for p in puts)
            returned = Latest((p["t1"], p["v"]) for p in fine(puts))
            reads = gets[key] + [dict(t0=s["t0"], t1=s["t1"], m=None, how=s["how"], got=s["view"]["values"].get(key, [-1]), unflushed=s["unflushed"]) for s in self.views()]
            # What another mount has seen is committed. Large slots are judged piece by piece.
            committed = lambda r: r["m"] != writer and r["how"] in ("read", "open", "stat", "xattr")
            seen = {at: Latest((r["t1"], min(r["got"])) for r in part if committed(r) and min(r["got"]) in by_version) for at, part in grouped((dict(r, at=r.get("at", 0)) for r in reads), "at").items()}
            missed = {}
            for r in sorted(reads, key=lambda r: r["t0"]):
                low, how = min(r["got"]), r["how"]
                strange = any(v not in by_version and v != 1 for v in r["got"])
                if strange and low > 0 and not r.get("atomic") and any(r["t0"] < p["t1"] and p["t0"] < r["t1"] for p in puts):
                    self.conceded["a word torn by a running write"] += 1
                    continue
                kind = "P12" if how == "open" else "P19" if stores else "P10"
                self.hold(kind, all(v == 1 or v in by_version and by_version[v]["t0"] < r["t1"] for v in r["got"]), "bytes that nobody had written", key, r)
                if r.get("removed"):
                    self.hold("P16", low > 0, "a replaced file is damaged", r)
                refused = [v for v in r["got"] if v in by_version and by_version[v]["err"] and not self.unknown(by_version[v])]
                self.hold("P22", not refused, "a refused change shows", key, r)
                firm = {"final": "P1", "snapshot": "P28", "mapping": "P20", "stat": "P9", "xattr": "P9", "open": "P8"}.get(how, "P18" if stores else "P1")
                self.hold(firm, low >= durable.before(r["t0"]), "older than what was durable", key, r, by_version.get(durable.before(r["t0"])))
                newest = by_version.get(returned.before(r["t0"]))
                if newest and not newest.get("durable") and how != "mapping" and not r.get("unflushed") and (not stores or r["m"] == writer and how == "read"):
                    if r["t1"] < self.risk(newest):
                        self.hold({"sendfile": "P7", "snapshot": "P28", "final": "P4"}.get(how, "P2"), low >= newest["v"], "older than what had returned", key, r, newest)
                    elif low < newest["v"] and r["m"] != writer and how == "read" and not stores:
                        missed.setdefault(newest["v"], r["t1"])
                        self.conceded["a read lacks an unsynced write of a lost mount"] += 1
                if r["m"] != writer and missed:
                    self.hold("P23", not any(missed.get(v, NEVER) < r["t0"] for v in r["got"]), "a lost write has appeared", key, r)
                if how in ("read", "open", "stat", "xattr", "final") and not stores:
                    self.hold("P11", low >= seen[r.get("at", 0)].before(r["t0"]), "an answer was taken back", key, r)

    def appends(self) -> None:
        tails, stats = grouped(fine(self.op["tail"]), "path"), grouped(fine(self.op["stat"]), "path")
        for path, appends in grouped(self.op["append"], "path").items():
            found = self.final["logs"].get(path, [])
            ends, times = dict(found), Counter(v for v, _ in found)
            self.hold("P13", set(ends) <= {a["v"] for a in appends}, "a log has a damaged or strange record", path, found[-2:])
            for a in appends:
                self.hold("P13", times[a["v"]] <= 1, "appended twice", a)
                if a["err"]:
                    self.hold("P22", a["v"] not in ends or self.unknown(a), "a refused append shows", a)
                elif self.durable(a) < NEVER:
                    self.hold("P1", a["v"] in ends, "a synced append is lost", a)
                elif self.risk(a) == NEVER:
                    self.hold("P4", a["v"] in ends, "an append is lost although its mount is not", a)
                elif a["v"] not in ends:
                    self.conceded["an unsynced append of a lost mount is gone"] += 1
                if not a["err"] and a["v"] in ends:
                    self.hold("P14", a["got"] == [a["size"], ends[a["v"]]], "count or offset after an append", a, ends[a["v"]])
            kept = [a for a in fine(appends) if a["v"] in ends]
            due = Latest((a["t1"], ends[a["v"]]) for a in kept)
            for a in kept:
                self.hold("P13", ends[a["v"]] > due.before(a["t0"]), "an append is before one that had returned", a)
            lost = [a for a in appends if a["v"] not in ends]
            for t in tails[path]:
                size, digest = t["got"]
                self.hold("P7" if t["how"] == "sendfile" else "P2", t["at"] + size >= due.before(t["t0"]), "a read ends before an append that had returned", t, due.before(t["t0"]))
                same = crc(self.record.logs[path][t["at"] : t["at"] + size]) == digest
                if not same and any(a["m"] == t["m"] and a["t0"] < t["t1"] for a in lost):
                    self.conceded["a mount read its own append, and then lost it"] += 1
                else:
                    self.hold("P11", same, "a log's bytes have changed", t)
            for s in stats[path]:
                self.hold("P9", s["got"]["size"] >= due.before(s["t0"]), "a size lacks an append that had returned", s)
            for s in self.snapshots:
                part = s["view"]["logs"].get(path, [])
                whole_part = [r for r in part if r[0] > 0]
                need = Latest((self.durable(a), ends[a["v"]]) for a in kept) if s["unflushed"] else due
                self.hold("P28", whole_part == found[: len(whole_part)] and (whole_part[-1][1] if whole_part else 0) >= need.before(s["t0"]), "a snapshot lacks an append", path, s["name"])

    def sizes(self) -> None:
        writes = grouped([dict(w, path=w.get("path") or w["key"].split("#")[0]) for w in self.op["append"] + self.op["put"]], "path")
        for path, stats in grouped(fine(self.op["stat"]), "path").items():
            self.hold("P17", {s["got"]["ino"] for s in stats} == {self.final["tree"][path]["ino"]}, "inode numbers differ", path)
            for field in ("size", "mtime"):
                shown = Latest((s["t1"], s["got"][field]) for s in stats)
                for s in stats:
                    self.hold("P3", s["got"][field] >= shown.before(s["t0"]), f"{field} went back", s, shown.before(s["t0"]))
            starts = [s["t0"] for s in stats]
            for w in fine(writes[path]):
                n = bisect_left(starts, w["t1"])
                if n < len(stats) and not w.get("store") and self.risk(w) == NEVER:
                    self.hold("P6", stats[n]["got"]["mtime"] > shown.before(w["t0"]), "a write did not raise mtime", w, stats[n])

    def names(self) -> None:
        makes, removes = grouped(self.op["make"], "path"), grouped(self.op["remove"], "path")
        took = lambda calls: [c for c in calls if not c["err"] or self.unknown(c)]

        def possible(path: str, t0: float, t1: float) -> set[bool]:
            made, gone = took(makes.get(path, [])), took(removes.get(path, []))
            if not any(c["t0"] < t1 for c in made) or any(c["t1"] < t0 for c in fine(gone)):
                return {False}
            return {True} if any(c["t1"] < t0 for c in fine(made)) and not any(c["t0"] < t1 for c in gone) else {True, False}

        for c in self.op["exists"]:
            if not c["err"] or c["expected"]:
                self.hold("P8", (not c["err"]) in possible(c["path"], c["t0"], c["t1"]), "a name is wrongly there or missing", c)
        inside = grouped([dict(top=p.rsplit("/", 1)[0], name=p.rsplit("/", 1)[1]) for p in makes], "top")
        for c in fine(self.op["list"]):
            listed = set(c["got"])
            wrong = [n["name"] for n in inside[c["path"]] if (n["name"] in listed) not in possible(f"{c['path']}/{n['name']}", c["t0"], c["t1"])]
            strange = [n for n in listed if f"{c['path']}/{n}" not in makes]
            self.hold("P21" if "tiles" in c["path"] else "P17", not wrong and not strange and len(listed) == len(c["got"]), "a listing is wrong", wrong, strange, dict(c, got=None))
        for s in self.views():
            for path in makes:
                self.hold("P2" if s["how"] == "final" else "P28", (path in s["view"]["tree"]) in possible(path, s["t0"], s["t1"]), "a change of names is taken back", path, s.get("name"))

    def races(self) -> None:
        for path, tries in grouped(self.op["race"], "path").items():
            winners, doubt = fine(tries), any(map(self.unknown, tries))
            there = self.final["tree"].get(path)
            kinds = dict(excl=8, link=8, noreplace=8, mkdir=4, symlink=10)
            if winners:
                kept = len(winners) == 1 and there and there["kind"] == kinds[winners[0]["how"]]
            else:
                kept = doubt or not there and not any(c.get("expected") for c in tries)
            self.hold("P15", kept, "not exactly one winner", tries)

    def tokens(self) -> None:
        def places(view: dict, token: str) -> list[int]:
            group, name = token.split("/")
            return [int(p.rsplit(".", 1)[1]) for p in view["tree"] if p.startswith(f"{group}/t") and p.rsplit("/", 1)[1].startswith(name + ".")]

        for token, passes in grouped(self.op["pass"], "token").items():
            steps = grouped(passes, "step")
            reached = Latest((c["t1"], c["step"] + 1) for c in fine(passes))
            tried = Latest((c["t0"], c["step"] + 1) for c in passes)
            for s in self.views():
                at = places(s["view"], token)
                self.hold("P29" if s["how"] == "snapshot" else "P12", len(at) == 1 and reached.before(s["t0"]) <= at[0] <= tried.before(s["t1"]), "a rename is not whole", token, at, s.get("name"))
            for step in range(max(places(self.final, token), default=0)):
                won = len(fine(steps[step]))
                self.hold("P12", won == 1 or won == 0 and any(map(self.unknown, steps[step])), "a rename was not made once", steps[step])

    def locks(self) -> None:
        sections = grouped((c for c in self.record.calls if "section" in c), "section")
        for path, locks in grouped(fine(self.op["lock"]), "path").items():
            held = []
            for lock in locks:
                calls = {c["op"]: c for c in sections[lock["section"]]}
                # The lock was held at least until its holder began to give it up, or, if it was lost, began its last change that was made.
                last = calls.get("unlock") or calls.get("close")
                done = "sync" in calls and not calls["sync"]["err"]
                loss = self.loss(lock["m"], lock["t0"], max(c["t1"] for c in calls.values()))
                until = last["t0"] if last and not loss else calls["raise"]["t0"] if done else 0
                held.append(dict(t0=lock["t1"], t1=until, shared=lock["shared"], m=lock["m"], done=done, lost=bool(loss),
                                 read=calls["count"]["got"] if "count" in calls else None, synced=calls["sync"]["t1"] if done else NEVER))
            held.sort(key=lambda h: h["t0"])
            for n, h in enumerate(held):
                rivals = [o for o in held[max(0, n - 30) : n] if o["t1"] > h["t0"] and h["t1"] > h["t0"] and not (o["shared"] and h["shared"])]
                self.hold("P26", not rivals, "two holders", path, h, rivals)
            done = [h for h in held if h["done"]]
            known = Latest((h["synced"], h["read"] + 1) for h in done)
            for h in held:
                if h["read"] is not None:
                    self.hold("P27", h["read"] >= known.before(h["t0"]), "a holder read an old count", path, h)
            self.hold("P27", len({h["read"] for h in done}) == len(done) and known.before(NEVER) <= self.final["values"][path][0], "an update under a lock is lost", path)

    def tasks(self) -> None:
        discarded = {c["path"] for c in self.op["discard"]}
        for c in fine(self.op["result"]):
            self.hold("P33", c["got"] == 7, "the copy of a finished task is wrong", c)
        for c in fine(self.op["run"]):
            if c["got"][0] == 0 and c["path"] not in discarded:
                self.hold("P32", self.final["values"].get(c["path"]) == [7], "a finished task's file is lost", c)
            if c["got"][0]:
                self.conceded[f"a task beside a loss ended with {c['got'][0]}"] += 1
            self.hold("P32", c["got"][0] == 0 or self.loss(c["m"], c["opened"], c["t1"]), "a task failed without a loss", c)

    def victims(self) -> None:
        for f in self.faults:
            if not f["victim"]:
                continue
            calls = {c["op"]: c for c in self.record.calls if c.get("path") == f["victim"]}
            size = self.final["tree"][f["victim"]]["size"]
            written = sum(c["size"] for c in fine(self.op["append"]) if c["path"] == f["victim"])
            if not f["loses"]:
                errors = [c for op, c in calls.items() if c["err"]]
                self.hold("P36" if f["kind"] == "replace" else "P4", not errors and size == written, "a short fault cost something", f, errors)
            else:
                self.hold("P24", calls["old-write"]["err"] and calls["old-sync"]["err"], "an old descriptor still works", f, calls)
                self.hold("P24", self.final["tree"][f["victim"] + ".lock"]["size"] == 0, "a refused write shows", f)
                if size < written:
                    self.hold("P25", calls["own-read"]["err"] == "EIO" and calls["losses"]["got"], "a loss is not reported", f, calls)
            heir = calls.get("heir-lock")
            if not heir or self.loss(heir["m"], heir["t0"], calls.get("heir-read", heir)["t1"]):
                continue
            if f["loses"]:
                self.hold("P23", calls["heir-read"]["got"] == size, "a lost write has appeared", f, calls["heir-read"], size)
                self.hold("P4", not heir["err"] and (f["kind"] == "kill" or heir["t1"] > f["t0"] + W - R), "a silent mount's lock passed on early", f, heir)
                self.hold("P4", heir["t1"] < f["t0"] + W + 2 * (R + 2) or any(f["t0"] < g["t0"] < heir["t1"] for g in self.faults), "a lost lock passed on late", f, heir)
            else:
                self.hold("P36" if f["kind"] == "replace" else "P26", heir["t1"] > calls["old-sync"]["t1"], "a lock did not last", f, heir)

    def errors(self) -> None:
        for c in self.record.calls:
            failed = c["err"] and not c.get("expected")
            excused = failed and self.loss(c.get("via", c["m"]), c["opened"], c["t1"])
            self.hold("P5a", not failed or excused, "a call failed although its mount was not lost", c)
            if excused:
                self.conceded[f"{c['err']} on a lost mount"] += 1
        for c in fine(self.op["put"]):
            self.hold("P5a", c["got"] == c.get("size"), "a short write", c)
        for s in self.noted["snapshot"]:
            self.hold("P5a", "error" not in s["view"] or self.loss(s["m"], s["t0"], s["t2"]), "a snapshot cannot be read", s["name"], s["view"].get("error"))
        for n in self.noted["exit"]:
            self.hold("P5a", n["status"] in (0, -7), "a client program ended", n)
        self.hold("P5a", not self.noted["stopped"][0]["stuck"], "calls never ended")
        for f in self.faults:
            if f["kind"] == "replace":
                self.hold("P36", f["said"] == "replaced", "a mount was not replaced", f)
            if f["kind"] == "evict":
                self.hold("P24", 0 in f["said"], "no session was evicted", f)
        for n in self.noted["no-snapshot"]:
            self.hold("P5a", any(f["t0"] < n["t1"] and n["t0"] < f["t2"] for f in self.faults), "a snapshot failed with no fault", n)
            self.conceded["a snapshot failed beside a fault"] += 1

    def times(self) -> None:
        """U + k (R + 2 s) + w k W.  A fault of several processes counts once for each kind of process."""
        for c in self.record.calls:
            took = c["t1"] - c["t0"] - c.get("hold", 0)
            if c["op"] in ("lock", "heir-lock") or c["err"] == "unfinished":
                continue
            away = k = w = 0
            for f in self.faults if took > R + 2 else []:
                if f["t0"] < c["t1"] and f["t2"] + (W if f["kind"] == "kill" and len(f["mounts"]) == 1 else 0) + R + 2 > c["t0"]:
                    kinds = Counter(name.split("-")[0] for name in f["names"])
                    k += len(kinds)
                    if max(kinds["server"], kinds["keeper"], kinds["gateway"]) > 1 or c.get("via", c["m"]) in f["mounts"] and f["kind"] != "evict":
                        away += max(0, min(c["t1"], f["t1"] if f["mounts"] else f["back"]) - max(c["t0"], f["t0"]))
                    shares_files = c["load"] in ("overwrite", "store", "look", "append", "tail", "locks", "victim", "heir") and (c["group"] == "all" or {0, 1} & set(f["mounts"]))
                    if f["mounts"] and (shares_files or c.get("how") == "syncfs" or c["op"] == "run" or c["m"] in f["mounts"]):
                        w = 1
            bound = away + max(k, 1) * (R + 2 + w * W)
            self.hold("P5b" if c["op"] == "sync" else "P5c", took <= bound, f"{took:.1f} s against {bound:.1f} s", dict(c, got=None, covers=None))
            if c["op"] == "sync" and not w and not away and not any(f["mounts"] and f["t0"] < c["t1"] and f["t2"] > c["t0"] for f in self.faults):
                self.slowest["sync"] = max(self.slowest.get("sync", 0), took)

    def events(self) -> None:
        shown = defaultdict(list)
        for e in self.record.events:
            shown[e["event"], e.get("from") if e["event"] == "rename" else e.get("path"), e.get("path")].append(e["client"])
        wanted = defaultdict(list)
        for c in self.op["make"] + self.op["remove"]:
            wanted["create" if c["op"] == "make" else "remove", "/v/" + c["path"], "/v/" + c["path"]].append(c)
        for c in self.op["pass"] + [c for c in self.op["put"] if "old" in c]:
            wanted["rename", "/v/" + c["old"], "/v/" + c["new"]].append(c)
        for key, calls in wanted.items():
            made, maybe = [f"mount-{c['m']}" for c in fine(calls)], [f"mount-{c['m']}" for c in calls if self.unknown(c)]
            self.hold("P30", shown[key] == made or not made and len(shown[key]) == 1 and shown[key][0] in maybe, "events differ from the changes", key, shown[key], calls)
        inode = {e.get("path"): e["inode"] for e in self.record.events if e["event"] == "create"}
        finished = Counter(e["inode"] for e in self.record.events if e["event"] == "write")
        for c in fine(self.op["close"]):
            if "finishes" in c and not self.loss(c["m"], c["opened"], c["t1"] + RISK):
                count = finished[inode.get("/v/" + c["finishes"])]
                self.hold("P30", count == 1, "a finished frame has not one `write` event", c)
        story = lambda e: (e["time"], e["event"], e["inode"], e.get("path"))
        followed = {story(e) for e in self.record.followed}
        first, last = self.record.followed[0]["time"], self.record.followed[-1]["time"]
        for e in self.record.events:
            if first < e["time"] < last:
                self.hold("P31", story(e) in followed, "the follower missed an event", e)
        self.hold("P31", followed <= {story(e) for e in self.record.events}, "the follower invented events")
        for n in self.noted["follower-ended"]:
            outage = any(sum("server" in name for name in f["names"]) == 3 and f["t0"] - 1 < n["t0"] < f["t1"] for f in self.faults)
            self.hold("P31", outage and "no server answers" in n["said"], "the follower ended", n)
            self.conceded["a follower that is started while no server runs fails"] += outage

    def wholes(self) -> None:
        def differ(a: dict, b: dict, fields: tuple) -> list[str]:
            return [p for p in a["tree"].keys() | b["tree"].keys() if any(a["tree"].get(p, {}).get(f) != b["tree"].get(p, {}).get(f) for f in fields)]

        every = ("kind", "size", "crc", "mtime", "ino")
        for f in self.finals[1:]:
            self.hold("P35", not differ(f["view"], self.final, every), "mounts disagree", differ(f["view"], self.final, every)[:5])
        first = {s["name"]: s["view"] for s in self.snapshots}
        for s in self.noted["snapshot-again"]:
            if s["name"] in first:
                self.hold("P29", not differ(s["view"], first[s["name"]], every), "a snapshot has changed", s["name"], differ(s["view"], first[s["name"]], every)[:5])
        for n in self.noted["copy"]:
            self.hold("P33", not differ(n["view"], self.final, every[:4]), "a clone differs", differ(n["view"], self.final, every[:4])[:5])
        changes = self.noted["changes"][0]
        old = next(s["view"] for s in self.noted["snapshot-again"] if s["name"] == changes["old"])
        named = {line[2:].strip("/").removeprefix("v/") for line in changes["said"].splitlines()}
        for path in differ(old, self.final, every[:3]):
            self.hold("P34", path in named, "`changes` leaves a path out", path)
        inodes = {entry["ino"]: entry for entry in self.final["tree"].values()}
        usage = self.noted["usage"][0]["said"]["volumes"][0]
        self.hold("P34", (usage["files"], usage["bytes"]) == (len(inodes), sum(e["size"] for e in inodes.values())), "usage is wrong", usage, len(inodes), sum(e["size"] for e in inodes.values()))
        self.hold("P35", self.noted["fsck"][0]["said"]["sound"], "fsck", self.noted["fsck"][0]["said"])

    def report(self) -> None:
        start, origin = self.noted["start"][0], self.noted["load"][0]["t0"]
        print(start["build"], "seed", start["seed"], *start["options"], f"(the load began at {origin:.1f})")
        print(len(self.record.calls), "calls:", dict(Counter(c["op"] for c in self.record.calls).most_common()))
        print(len(self.faults), "faults,", sum(not n["status"] for n in self.noted["move"]), "moves,", len(self.snapshots), "snapshots,", len(self.record.events), "events")
        print(f"slowest sync beside no outage and no fault of a mount: {self.slowest.get('sync', 0):.2f} s")
        print("allowed:", dict(+self.conceded))
        order = sorted(self.judged, key=lambda p: (int(p[1:].rstrip("abc")), p))
        print("judged:", " ".join(f"{p}={self.judged[p]}" for p in order))
        for promise, cases in self.broken.items():
            print(f"BROKEN {promise}: {len(cases)} times", dict(Counter(why[0] for why in cases).most_common(4)))
            for why in cases[:4]:
                print("   ", str(why)[:900])
        print("FAILED" if self.broken else "PASSED")


if __name__ == "__main__":
    judge = Judge(Record(sys.argv[1])).run()
    judge.report()
    sys.exit(bool(judge.broken))
