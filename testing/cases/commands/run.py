"""`baton run` calls a task done only if its writes are stored, and otherwise stays out of its way."""
import os, shutil, signal, subprocess
from harness import BATON, MNT_DETACH, case, get, libc, run
from helpers.commands import beside
from helpers.processes import state_of, wait_until
from helpers.users import ARTIST

PROMISE = "N107"
SHORT_LEASE = ("--servers", "1", "--write-lease", "6s")


def status(folder, script):
    return run(BATON, "run", folder, "--", "sh", "-c", script)


def begin(folder, script, *prefix):
    """Returns once the task has printed a line."""
    task = subprocess.Popen([*prefix, BATON, "run", folder, "--", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert task.stdout.readline(), "the task has not started"
    return task


def end(task):
    task.communicate(b"\n", timeout=60)
    return task.returncode


def restart(c):
    assert wait_until(lambda: not c.is_running("mount-0")) and c.baton("up", c.dir) == 0


@case(*SHORT_LEASE, bug="L644")
def task_is_called_done_though_it_has_lost_a_write(c):
    """It removes its file, and another task's `syncfs` takes the only error."""
    def replace():
        assert libc.umount2(c.a.encode(), MNT_DETACH) == 0
        os.rename(c.dir + "/run/mount-0.pid", c.dir + "/run/old.pid")
        assert c.baton("up", c.dir) == 0

    def evict():
        c.signal("mount-0", signal.SIGSTOP), c.baton("evict", "mount-0"), c.signal("mount-0", signal.SIGCONT)

    def crash():
        c.signal("mount-0", signal.SIGKILL)
        assert status(c.a, "true") == 75
        restart(c)

    for fault in (c.expire, evict, crash, replace):
        tile = f"{c.a}/{fault.__name__}"
        task = begin(c.a, f"exec 3>{tile}; echo pixels >&3; echo; read go; exec 3>&-; rm {tile}; exit 0")
        fault()
        if fault != crash:
            run("sync", "-f", c.a)
        if (statuses := [end(task), status(c.a, f"echo pixels >{c.a}/frame")]) != [75, 0]:
            return f"a task that ran through {fault.__name__}, and a new one, ended with {statuses}"


@case(*SHORT_LEASE, bug="H1003")
def task_that_is_done_outlives_its_mount(c):
    """It is an ordinary user's, who may not write in the directory. That is a bind mount, in a network of its own."""
    os.makedirs(c.a + "/shot/out"), os.chown(c.a + "/shot/out", ARTIST, ARTIST)
    inside, binary = beside(c, "inside"), shutil.copy(BATON, beside(c, "bin"))
    os.chmod(os.path.dirname(c.dir), 0o755)
    as_artist = f"setpriv --reuid {ARTIST} --regid {ARTIST} --clear-groups"
    store = "import mmap, os; fd = os.open('out/cache', os.O_RDWR | os.O_CREAT); os.ftruncate(fd, 9); mmap.mmap(fd, 9)[:] = b'particles'"
    task = f"cd {inside}; seq 99999 >out/frame; /usr/bin/python3 -c \"{store}\""
    script = f'mount --bind {c.a}/shot {inside}; {as_artist} {binary} run {inside} -- sh -ec "$0"; kill -9 {c.pid("mount-0")}'
    if ended := run("unshare", "--mount", "--net", "sh", "-ec", script, task):
        return f"it ends with {ended}"
    if not get(c.b + "/shot/out/frame").endswith(b"\n99999\n") or get(c.b + "/shot/out/cache") != b"particles":
        return "the task was called done, and its writes have gone with its mount"


@case(*SHORT_LEASE, bug="H1003")
def run_gives_the_commands_status_and_passes_signals_on(c):
    os.mkdir(c.a + "/shot")
    statuses = [status(c.a, "exit 3"), status(c.a, "kill -9 $$"), status(c.a + "/shot", f"mv {c.a}/shot {c.a}/done"), status(c.dir + "/mnt", "true")]
    statuses += [status(beside(c, "local"), "true"), status(c.a + "/none", "true"), run(BATON, "run", c.a, "--", c.a), run(BATON, "run", c.a, "--", "no-such")]
    if statuses != [3, 137, 0, 0, 125, 125, 126, 127]:
        return f"the statuses are {statuses}"
    for name in ("TERM", "INT", "USR1"):
        task = begin(c.a, f"trap 'exit 9' {name}; sleep 0.2; echo; while :; do sleep 0.1; done", "env", "--default-signal")
        task.send_signal(getattr(signal, "SIG" + name))
        if (ended := end(task)) != 9:
            return f"a task that handles SIG{name} ends with {ended}"
    task = begin(c.a, "sleep 0.2; echo; read go", "env", "--ignore-signal=HUP")
    task.send_signal(signal.SIGHUP)
    assert end(task) == 0, "a signal that was being ignored has ended the task"
    task = begin(c.a, "echo; exec sleep 999")
    task.kill()
    assert task.stdout.read() == b"", "its output ends when the command has died too"


@case(*SHORT_LEASE, bug="P1310")
def run_kills_only_what_a_failed_task_has_left(c):
    def state(name):
        try:
            return state_of(int(get(f"{c.dir}/{name}")))
        except (FileNotFoundError, ProcessLookupError):
            return None

    def lives(name):
        return state(name) not in (None, "Z")

    def leave(name):
        return f"(setsid sleep 60 >/dev/null 2>&1 </dev/null & echo $! >{c.dir}/{name})"

    assert status(c.a, leave("kept")) == 0
    stranger = f'sleep 60 >/dev/null 2>&1 </dev/null & echo $! >{c.dir}/stranger; exec "$@"'
    task = begin(c.a, f"(true & echo $! >{c.dir}/ended); {leave('orphan')}; echo; read go", "sh", "-c", stranger, "sh")
    assert wait_until(lambda: not state("ended"), 10), "an orphan that has ended is not reaped"
    c.signal("mount-0", signal.SIGKILL), restart(c)
    assert end(task) == 75
    wait_until(lambda: not lives("orphan"), 10)
    living = [it for it in ("kept", "stranger", "orphan") if lives(it)]
    for name in living:
        os.kill(int(get(f"{c.dir}/{name}")), signal.SIGKILL)
    if living != ["kept", "stranger"]:
        return f"of a done task's orphan, a stranger and a failed task's orphan, {living} live"
