"""Holds a history to every rule."""

from black_box.judge.answers import comparisons, overtaken, stories, values
from black_box.judge.delays import times
from black_box.judge.failures import failures, inherited, soundness
from black_box.judge.order import appends, guards, locks, races
from black_box.judge.timeline import Timeline
from black_box.judge.verdict import Verdict
from black_box.record import Record

RULES = (values, comparisons, overtaken, stories, appends, locks, guards, races, inherited, failures, times, soundness)


def judge(timeline: Timeline, is_strict: bool = False) -> Verdict:
    verdict = Verdict(timeline.faults, is_strict)
    for rules in RULES:
        rules(timeline, verdict)
    return verdict


def report(history: list[Record], is_strict: bool, witnesses: int) -> int:
    """Prints the verdict, and returns the exit status."""
    verdict, ops = judge(timeline := Timeline(history), is_strict), timeline.ops
    for rule in sorted(verdict.checked):
        lines = verdict.broken.get(rule, [])
        print(f"{'BROKEN' if lines else 'kept':7}{rule}: {len(lines)} of {verdict.checked[rule]}")
        for line in lines[:witnesses]:
            print("        " + line[:900])
    for rule, lines in verdict.conceded.items():
        print(f"conceded {rule}: {len(lines)}")
    trouble = [r["text"] for r in ops["trouble"]] + ["the audit did not end"] * (not ops["listing"])
    for text in trouble[:3]:
        print("trouble:", text)
    summary = "BROKEN: " + "; ".join(sorted(verdict.broken)) if verdict.broken else "could not check" if trouble else "all kept"
    print(
        f"{summary} ({sum('since' in r for r in history)} operations, {sum(r.get('ok', 0) for r in ops['move'])} moves, {len(timeline.faults) - 1} faults)"
    )
    return 1 if verdict.broken else 2 if trouble else 0
