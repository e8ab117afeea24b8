"""Runs one case against a cluster of its own, in a process of its own:  judge.py CASE

Its last line is `verdict: ` and then `ok`, the case's symptom, or why it came to no answer.
"""
import contextlib, glob, importlib, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback
from harness import CLONE_NEWNET, CLONE_NEWNS, MNT_DETACH, Cluster, cases, get, libc, run

CASE_SECONDS = 420
LOG_LINES_SHOWN = 15
PR_SET_CHILD_SUBREAPER = 36
VERDICT = "verdict: "
# Begins the verdict on a case that came to no answer of its own.
BROKE = "it broke: "


def describe(error: Exception) -> str:
    """A case asserts what it needs for its set-up."""
    if not isinstance(error, AssertionError):
        return repr(error)
    return f"its set-up failed: {str(error) or traceback.extract_tb(error.__traceback__)[-1].line}"


def with_more_options(flags: list[str]) -> list[str]:
    """BATON_MOUNT_OPTIONS adds mount options to those of every cluster."""
    if not (more := os.environ.get("BATON_MOUNT_OPTIONS")):
        return flags
    if "--mount-options" not in flags:
        return [*flags, "--mount-options", more]
    at = flags.index("--mount-options") + 1
    return [*flags[:at], f"{flags[at]},{more}", *flags[at + 1:]]


def keep_rings_in_memory(cluster: Cluster, folder: str) -> None:
    """On a busy machine's disk keepers are so often late that most commits would go through the store."""
    os.mkdir(rings := folder + "/rings")
    subprocess.check_call(["mount", "-t", "tmpfs", "none", rings])
    os.mkdir(cluster.dir)
    os.symlink(rings, cluster.dir + "/keepers")


def play(name: str, folder: str) -> None:
    """Runs the case in this process. What it returns goes into a file, so that no crash can pass for a symptom."""
    importlib.import_module(".".join(name.split("::")[:-1]))
    case, cluster, deaths = cases[name], Cluster(folder), []

    def note_death(it: threading.ExceptHookArgs) -> None:
        deaths.append(it.exc_value)
        traceback.print_exception(it.exc_value)

    threading.excepthook = note_death
    try:
        if case.small:
            os.mkdir(cluster.small)
            subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=" + case.small, "none", cluster.small])
        keep_rings_in_memory(cluster, folder)
        flags = with_more_options([flag.format(dir=cluster.dir, small=cluster.small) for flag in case.up])
        assert cluster.baton("up", cluster.dir, *flags, seconds=180) == 0, "the cluster did not start"
        verdict = case.function(cluster) or (f"{BROKE}a thread died of {deaths[0]!r}" if deaths else "ok")
    except Exception as error:
        traceback.print_exc()
        verdict = BROKE + describe(error)
    with open(folder + "/verdict", "w") as file:
        print(verdict, file=file)
    os._exit(0)


def children() -> list[int]:
    return [int(pid) for path in glob.glob("/proc/self/task/*/children") for pid in get(path).split()]


def reap() -> list[int]:
    """Collects the processes that have ended, and returns their pids."""
    ended = []
    with contextlib.suppress(ChildProcessError):
        while pid := os.waitpid(-1, os.WNOHANG)[0]:
            ended.append(pid)
    return ended


def end_descendants() -> None:
    """Orphans become our children, so this reaches all that a case has started, and nothing else."""
    deadline = time.monotonic() + 30
    while (left := children()) and time.monotonic() < deadline:
        for pid in left:
            os.kill(pid, signal.SIGKILL)
        time.sleep(0.05)
        reap()


def verdict_of(player: int, folder: str) -> str:
    path, deadline = folder + "/verdict", time.monotonic() + CASE_SECONDS
    # A player that has answered may still be stuck in a call, until its mount is killed.
    while time.monotonic() < deadline:
        has_ended = player in reap()
        if os.path.exists(path) and (line := get(path).decode()).endswith("\n"):
            return " ".join(line.split())
        if has_ended:
            return BROKE + "its process died"
        time.sleep(0.05)
    return f"{BROKE}no answer in {CASE_SECONDS} s"


def judge(name: str) -> str:
    """Plays the case with mounts and ports of its own, and leaves no process, mount or file behind."""
    assert libc.unshare(CLONE_NEWNS | CLONE_NEWNET) == 0 and run("mount", "--make-rprivate", "/") == 0, "the cases need root"
    assert run("ip", "link", "set", "lo", "up") == 0, "the cases need iproute2"
    libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder = tempfile.mkdtemp(prefix="baton-")
    try:
        with open(folder + "/output", "w") as output:
            player = subprocess.Popen([sys.executable, "-B", __file__, "--play", name, folder], stdout=output, stderr=output)
        if (verdict := verdict_of(player.pid, folder)) != "ok":
            for path in [folder + "/output", *sorted(glob.glob(folder + "/cluster/log/*.log"))]:
                if os.path.isfile(path):
                    lines = get(path).decode(errors="replace").splitlines()[-LOG_LINES_SHOWN:]
                    print(f"---- the end of {os.path.basename(path)}", *lines, sep="\n", file=sys.stderr, flush=True)
        return verdict
    finally:
        Cluster(folder).destroy()
        end_descendants()
        points = [line.split()[1] for line in get("/proc/self/mounts").decode().splitlines()]
        for point in reversed([it for it in points if it.startswith(folder + "/")]):
            libc.umount2(point.encode(), MNT_DETACH)
        shutil.rmtree(folder, ignore_errors=True)


if __name__ == "__main__":
    if sys.argv[1] == "--play":
        play(*sys.argv[2:])
    print(VERDICT + judge(sys.argv[1]), flush=True)
