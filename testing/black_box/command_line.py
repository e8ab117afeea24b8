"""A black-box check of the promises in testing/promises.md, whose numbers its rules bear. It was written without sight of the code.

    check-black-box [--seed N] [--seconds S] [--faults A,B] [--loads A,B] [--keep DIR] [FLAGS OF `baton up`...]
    check-black-box --judge DIR/history      judges a kept history again
    check-black-box --self-test              plants wrong answers in a lawful history, and demands that each is condemned

It needs root, nftables and mkfs.ext4. It starts a cluster with `$BATON up` (default target/release/baton) in network and mount
namespaces of its own, with every node as its own process. Clients on every mount record what they send and get back, while
directories move three times a second and up to two faults strike at once. Then every node is killed, the cluster is started
again, everything is read back, and the record is judged. The exit status is 1 if a promise was broken, and 2 if the check
itself could not run. The last line is a summary.

A wrong answer that is the exact symptom of a bug that testing/black_box/judge/verdict.py concedes is counted under that bug's
name, and does not fail the run. --strict condemns those too.
"""

import argparse, json, os, signal, sys

from black_box.faults import FAULTS, KEEPER_FAULTS, NAMED_FAULTS
from black_box.judge.planted import self_test
from black_box.judge.report import report
from black_box.loads.catalog import named_loads, usual_loads
from black_box.run import record_a_run


def parser() -> argparse.ArgumentParser:
    it = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    it.add_argument("--seed", type=int, default=1)
    it.add_argument("--seconds", type=float, default=90)
    it.add_argument(
        "--faults",
        help=f"`none`, or some of {', '.join(sorted(set(KEEPER_FAULTS + FAULTS)))}. These strike only when they are named: {', '.join(NAMED_FAULTS)}",
    )
    it.add_argument(
        "--loads",
        help=f"some of {', '.join(usual_loads(3))}. These run only when they are named: {', '.join(named_loads(3))}. "
        "With tail, glimpse or seek name grow too, and with meddle both grow and slots",
    )
    it.add_argument("--lanes", type=int, default=2, choices=(1, 2), help="how many faults may be in force at once")
    it.add_argument("--pace", type=float, default=1, help="divides the pauses between calls")
    it.add_argument("--vector", type=int, default=400, help="the most buffers in one writev")
    it.add_argument("--squashed", action="store_true", help="give the mounts a root-squashed credential, and run the clients as a user")
    it.add_argument("--wrong-clocks", action="store_true", help="give each node a clock that is wrong, and jumps")
    it.add_argument("--striped", action="store_true", help="make many of the directories with stripes")
    it.add_argument("--signals", action="store_true", help="send each client a handled signal several times a second")
    it.add_argument("--full-logs", action="store_true", help="let no node write a line of its log")
    it.add_argument("--no-moves", action="store_true")
    it.add_argument("--strict", action="store_true", help="concede nothing")
    it.add_argument("--show", type=int, default=3, help="how many witnesses to print for each rule")
    it.add_argument("--keep", metavar="DIR", help="leave the history and the logs here")
    it.add_argument("--judge", metavar="HISTORY")
    it.add_argument("--self-test", action="store_true")
    return it


def main() -> int:
    args, flags = parser().parse_known_args()
    if args.self_test:
        return self_test()
    if args.judge:
        with open(args.judge) as file:
            return report([json.loads(line) for line in file], args.strict, args.show)
    if "CHECK_HAS_NAMESPACES" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv], dict(os.environ, CHECK_HAS_NAMESPACES="1"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    os.umask(0o022)
    history = record_a_run(args, [it for it in flags if it != "--"])
    if not any(r["op"] == "config" for r in history):
        print(history[-1]["text"], "could not check: the cluster did not start", sep="")
        return 2
    return report(history, args.strict, args.show)
