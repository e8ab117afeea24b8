"""What the rules have found, and the bugs that fail no run."""

import collections
from collections.abc import Callable

from black_box.record import Record

# A wrong answer that is the exact symptom of one of these is counted under its name. A fix deletes its bug's line.
CONCEDED = {
    "H25": "a syncfs waited behind a page that waited for a silent writer",
    "W4": "the offset after an append was wrong beside another mount's",
    "W9": "getcwd lagged behind a move that had given up waiting for its mount",
    "W22": "Linux answered for a frozen mount",
    "W1302": "a file whose pages were in use was called incomplete, after `abort-mount` or below level 18",
}


class Verdict:
    def __init__(self, faults: list[Record], is_strict: bool) -> None:
        self.faults, self.is_strict = faults, is_strict
        # The witnesses against each rule.
        self.broken: dict[str, list[str]] = {}
        self.conceded: dict[str, list[str]] = {}
        self.checked: collections.Counter[str] = collections.Counter()

    def say(self, rule: str, is_kept: object, r: Record, why: str | Callable[[], str] | None, bug: str | None = None) -> None:
        """If the rule is broken, `bug` is the one whose symptom that is."""
        self.checked[rule] += 1
        if is_kept:
            return
        line = f"t={r['t0']:.3f}..{r['t1']:.3f} {r['who']} on mount {r.get('m')}, {r.get('how') or r['op']} {r.get('key') or ''}: {why() if callable(why) else why}"
        near = [
            f"{f['fault']} {','.join(f['nodes'])} {f['t0'] - r['t0']:+.1f}..{f['t1'] - r['t0']:+.1f}"
            for f in self.faults
            if f["t0"] <= r["t1"] and f["t1"] > r["t0"] - 6
        ]
        line += f" [{'; '.join(near) or 'no fault'}]"
        if bug and bug in CONCEDED and not self.is_strict:
            self.conceded.setdefault(f"{rule}: {CONCEDED[bug]} ({bug})", []).append(line)
        else:
            self.broken.setdefault(rule, []).append(line)
