"""What the faults of a history permit, and when."""

import collections

from black_box.judge.inheritance import Inheritance
from black_box.record import ENDINGS, MAPPED, Record, Window, covered, group, meets, mount_number


def by_mount() -> collections.defaultdict[int, list[Window]]:
    return collections.defaultdict(list)


class Timeline:
    def __init__(self, history: list[Record]) -> None:
        self.history, self.ops = history, group(history, lambda r: r["op"])
        self.by_file = group((r for r in history if "key" in r), lambda r: (r.get("m"), r["key"].split("@")[0]))
        self.config, self.faults = self.ops["config"][0], self.ops["fault"]
        # The read lease and the write lease.
        self.R, self.W = self.config["R"], self.config["W"]
        # When the machine itself stood still.
        self.starved = [(r["t0"], r["t1"]) for r in self.ops["starved"]]
        # When a mount was not running, was paused, or was cut off from any node.
        self.down, self.frozen, self.cut = by_mount(), by_mount(), by_mount()
        # When others may not have heard from it, when it may have expired, and when it may have lost writes by that.
        self.silent, self.expired, self.lossy = by_mount(), by_mount(), by_mount()
        # When its losses may have been acknowledged.
        self.acks = by_mount()
        # When the store may have refused writes, and when the cluster could not serve.
        self.full: list[Window] = []
        self.outage = list(self.starved)
        for fault in self.faults:
            self.note_fault(fault)
        self.note_acknowledgements()
        self.note_lost_majorities()
        # From each death of a mount until its leases have run out.
        self.dead = [(a, self.lease_end(a)) for windows in self.down.values() for a, _ in windows]
        self.inheritance = Inheritance(
            history, self.down, {f["t0"] for f in self.faults if f.get("forced") or self.config.get("keepers") == 0}
        )

    def note_fault(self, f: Record) -> None:
        t0, t1 = f["t0"], f["t1"]
        for m in [mount_number(it) for it in f["nodes"] if it.startswith("mount")]:
            if f["action"] in ENDINGS:
                self.down[m].append((t0, t1 + 0.2))
            elif f["action"] != "evict":
                (self.frozen if f["action"] in ("pause", "expire") else self.cut)[m].append((t0, t1))
            self.silent[m].append((t0, t1 + self.R + 2))
            if f["action"] in (*ENDINGS, "evict") or t1 - t0 > self.W / 2:
                self.expired[m].append((t0, f.get("settled", t1) + 1))
                # A mount that is told to stop, and reports no loss, has saved every write that had returned.
                self.lossy[m] += [] if f.get("clean") else self.expired[m][-1:]
        if f["action"] in ("fill", "choke", "refuse"):
            self.full.append((t0, t1 + self.R + 2))
        if f["action"] in ("stall", "strand"):
            self.outage.append((t0, t1))

    def note_acknowledgements(self) -> None:
        """An acknowledgement ends the losses of every mount that has any."""
        for r in self.ops["acknowledge"] + self.ops["visit"]:
            for m in list(self.expired):
                has_expired = any(a <= r["t1"] and r["t0"] <= b and not meets(self.down[m], a, a) for a, b in self.expired[m])
                if has_expired and (m != r["m"] or r["op"] == "visit"):
                    self.acks[m].append((r["t0"], r["t1"]))
        for r in self.ops["acknowledge"]:
            self.acks[r["m"]].append((r["t0"], r["t1"]))

    def note_lost_majorities(self) -> None:
        edges = sorted({t for f in self.faults for t in (f["t0"], f["t1"])})
        for a, b in zip(edges, edges[1:]):
            away = [it for f in self.faults if f["t0"] <= a and b <= f["t1"] for it in f["nodes"]]
            if 2 * sum(it.startswith("server") for it in away) >= self.config["servers"]:
                self.outage.append((a, b))
            # Keepers count as part of the store. One that has restarted vouches only once it has caught up, and until most have, all are needed.
            keepers = {it for it in away if it.startswith("keeper")}
            behind = {
                it
                for f in self.faults
                if f["t0"] <= a <= f["t1"] + self.R + 2 and f["action"] in ("kill", "spoil")
                for it in f["nodes"]
                if it.startswith("keeper")
            }
            if keepers and 2 * len(keepers | behind) >= self.config["keepers"]:
                self.outage.append((a, b))

    def lease_end(self, death: float) -> float:
        """A lease stands still while no server serves. A successor counts on from what was logged, which may be two read leases old."""
        end, R = death + self.W, self.R
        stops = [(f["t0"] - 2 * R, f["t1"] + R + 2) for f in self.faults if not f["nodes"][0].startswith(("mount", "gateway"))]
        while (later := death + self.W + covered([it for it in stops if it[0] + 2 * R <= end], death, end)) > end + 0.01:
            end = later
        return end

    def live(self, r: Record) -> bool:
        """A descriptor of a mount that has been killed says nothing about the file system."""
        return not meets(self.down[r["m"]], r["since"], r["t1"])

    def answered(self, r: Record) -> bool:
        """A mapping fails by SIGBUS, which the recorder can tell from the end of the file only if that never shrinks."""
        is_troubled = meets(self.full, r["t0"], r["t1"]) or meets(self.expired[r["m"]], r["since"], r["t1"])
        may_have_failed = r["how"] in MAPPED and (
            (r.get("short") and (is_troubled or self.inheritance.may_be_incomplete(r)))
            or (is_troubled and "offset" in r and "wrong" not in r)
        )
        return "err" not in r and self.live(r) and not may_have_failed

    def unheard(self, m: int, t0: float, t1: float) -> bool:
        """Whether what this mount had not synced at t0 may lawfully be missed at t1."""
        return meets(self.silent[m] + self.expired[m] + self.starved, t0, t1)

    def vouches(self, r: Record) -> bool:
        """An operator who acknowledges a loss has accepted it. A descriptor from before must fail all the same."""
        return (
            "err" not in r and self.live(r) and not (r["how"] in ("syncfs", "fsync anew") and meets(self.acks[r["m"]], r["since"], r["t1"]))
        )
