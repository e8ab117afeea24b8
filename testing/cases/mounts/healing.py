"""After a loss, a node goes on working with no operator, and refuses only what is really incomplete."""
import os
import signal
import time

from harness import BATON, case, error_of, get, put, run
from helpers.commands import must
from helpers.constants import SHORT_LEASE
from helpers.processes import wait_until
from helpers.stores import start

PROMISE = "D26"
FRAME = os.urandom(100_000)


def written(path, data, flags=os.O_TRUNC):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    os.write(fd, data)
    return fd


def crash(c):
    c.signal("mount-0", signal.SIGKILL)
    assert wait_until(lambda: not c.is_running("mount-0"))
    assert c.baton("up", c.dir) == 0


def lose_an_append(c, name, fault):
    """Its write-back can come before the fault, and then there is nothing to show."""
    for _ in range(10):
        before = get(c.b + name)
        time.sleep(3)  # For a read lease a reader may count as having the file open, and then the append is not buffered.
        fd = written(c.a + name, FRAME, os.O_APPEND)
        fault(c)
        error_of(os.close, fd)
        if get(c.b + name) == before:
            return
    raise AssertionError("no write was lost")


def syncs(path):
    """The first `syncfs` after a loss fails in any case."""
    return run("sync", "-f", path) == 0 or run("sync", "-f", path) == 0


def expire(c):
    c.expire()


@case(*SHORT_LEASE, bug="H1002")
def node_refuses_work_although_its_lost_frame_has_been_rendered_again(c):
    os.mkdir(c.a + "/shot"), put(c.a + "/shot/frame", b"")
    lose_an_append(c, "/shot/frame", expire)
    assert not syncs(c.a)
    put(c.b + "/shot/frame", FRAME)
    if not syncs(c.a) or error_of(os.rename, c.a + "/shot", c.a + "/done") or get(c.a + "/done/frame") != FRAME:
        return "another node has made the frame anew, and the first still refuses it"


@case(*SHORT_LEASE, bug="H1002")
def mount_that_wakes_calls_a_frame_lost_that_was_rendered_while_it_was_away(c):
    fd = written(c.a + "/frame", FRAME)
    c.expire(lambda: put(c.b + "/frame", FRAME))
    error_of(os.close, fd)
    if not syncs(c.a) or "No write is lost" not in must(c, "losses", c.b):
        return f"the frame is whole, and `baton losses` says: {must(c, 'losses', c.a)}"


@case(*SHORT_LEASE, bug="W1101")
def acknowledged_loss_still_fails_its_node(c):
    put(c.a + "/log", b"begun\n")
    lose_an_append(c, "/log", expire)
    assert not syncs(c.a)
    assert "acknowledged" in must(c, "losses", c.b, "--acknowledge")
    if not syncs(c.a):
        return "another mount has acknowledged the loss, and every syncfs on the first still fails"


@case(*SHORT_LEASE, "--mount-options", "sync_close", bug="H1003", promise="D25")
def one_lost_line_of_a_log_stops_the_tasks_of_a_node(c):
    put(c.a + "/log", b"first try\n")
    for fault in (crash, expire):
        lose_an_append(c, "/log", fault)
        for flags in (0, os.O_SYNC):
            fd = os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND | flags)
            if any(errors := [error_of(os.write, fd, b"line\n"), error_of(os.fsync, fd), error_of(os.close, fd)]):
                return f"after {fault.__name__}, an appender's write, fsync and close give {errors}"
        if status := run(BATON, "run", c.a, "--", "sh", "-ec", f"echo frame >{c.a}/frame; echo done >>{c.a}/log"):
            return f"after {fault.__name__}, a new task ends with {status}"
        assert get(c.b + "/log").endswith(b"line\nline\ndone\n")
        idle = os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND)
        assert error_of(os.fsync, idle) == error_of(os.rename, c.a + "/log", c.a + "/old") == "EIO" and not syncs(c.a)


@case(*SHORT_LEASE, bug="W1004", promise="D25")
def next_mount_calls_a_whole_file_lost(c):
    for number, commit in enumerate([os.fstat, lambda _: get(c.b + "/1")]):
        commit(written(f"{c.a}/{number}", FRAME))
        crash(c)
        assert get(f"{c.b}/{number}") == FRAME
        if error := error_of(os.rename, f"{c.a}/{number}", c.a + "/done") or run("sync", "-f", c.a):
            return f"the frame is whole, and its rename or a syncfs gives {error}"


@case(*SHORT_LEASE, bug="W1005")
def inherited_loss_outlasts_the_rewriting_of_every_lost_byte(c):
    put(c.a + "/image", FRAME)

    def paint(*tiles):
        fd = os.open(c.a + "/image", os.O_WRONLY)
        [os.pwrite(fd, b"t" * 100, at) for at in tiles]
        return fd

    paint(0, 90_000, 40_000), crash(c)
    is_lost = get(c.b + "/image")[40_000:40_100] != b"t" * 100
    assert not is_lost or error_of(os.fsync, paint(0, 90_000)) == "EIO"
    if error := error_of(os.fsync, paint(0, 90_000, 40_000)):
        return f"every lost byte has been written again, and fsync gives {error}"


@case(*SHORT_LEASE, bug="W1007", promise="D25")
def healthy_mount_inherits_the_loss_of_another_containers(c):
    """It is at the same path in another mount namespace, and on the same machine. So it refuses the file, but nothing else."""
    servers = next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
    pod = start(c, "pod", "mount", servers, c.a, prefix=["unshare", "--mount", "sh", "-c", 'umount -l "$0"; exec "$@"', c.a])
    assert wait_until(lambda: b" mounted " in get(c.dir + "/log/pod.log"))
    succeeds = lambda script: run("nsenter", "-t", str(pod.pid), "-m", "sh", "-ec", f"cd {c.a}; {script}") == 0
    os.mkdir(c.a + "/shot"), put(c.a + "/shot/log", b"begun\n")
    lose_an_append(c, "/shot/log", expire)
    assert not any(map(succeeds, ["sync shot/log", "mv shot done"]))
    if not succeeds("echo frame >frame; sync -f ."):
        return "syncfs fails on a mount that has had no fault, and replaces none"
    assert not succeeds("cat shot/log")


@case(*SHORT_LEASE, bug="W1005", fails="always")
def many_lost_tiles_are_not_mended_one_by_one(c):
    """The shard is told exactly of only a few writes. A mount that has stored most of them before it is killed gets another try."""
    put(c.a + "/image", FRAME)

    def paint():
        fd = os.open(c.a + "/image", os.O_WRONLY)
        [os.pwrite(fd, b"t" * 100, at) for at in range(0, 100_000, 5000)]
        return fd

    for _ in range(5):
        paint(), crash(c)
        if error := error_of(os.fsync, paint()):
            assert not error_of(os.fsync, written(c.a + "/image", FRAME, 0)), "writing all of it does not mend it either"
            return f"twenty lost tiles have been written again, and fsync gives {error}"


@case("--write-lease", "600s", bug="H1003", promise="D15")
def new_task_waits_out_the_write_lease_of_its_nodes_dead_mount(c):
    """One log has a line in the buffer. The other has none, but the mount still has the right to buffer."""
    put(c.a + "/log", b"begun\n"), put(c.a + "/synced", b"begun\n")
    os.fsync(written(c.a + "/synced", b"line\n", os.O_APPEND)), written(c.a + "/log", b"line\n", os.O_APPEND)
    crash(c)
    if status := run(BATON, "run", c.a, "--", "sh", "-ec", f"echo done >>{c.a}/log; echo done >>{c.a}/synced"):
        return f"a task that appends to them ends with {status}"
    assert get(c.a + "/synced") == b"begun\nline\ndone\n"
