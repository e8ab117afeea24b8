"""Processes that may work for the holder of a lost exclusive lock, and have no descriptor of it."""
import json, os, signal, subprocess
from harness import BATON, case, get
from helpers.locks import Worker, kill_and_mount_again, lose_a_lock

PROMISE = "N93"
LEASE = ("--servers", "1", "--write-lease", "6s")


def locks_of(path, *flags):
    return json.loads(subprocess.check_output([BATON, "losses", path, "--json", *flags])).get("locks")


def overwrites(mount):
    return f"put({mount + '/job'!r}, b'A')"


@case(*LEASE, bug="L9")
def lost_lock_stops_other_processes_for_good(c):
    """They go on once it is acknowledged, and its holder does not."""
    loser, other = lose_a_lock(c), Worker(c)
    if (listed := locks_of(c.a)) != [{"path": c.a + "/queue", "processes": [loser.pid], "acknowledged": False, "stops_everybody": True}]:
        return f"one process had lost a lock, and `baton losses` listed {listed}"
    assert locks_of(c.a + "/job", "--acknowledge") == [] and other.tries(overwrites(c.a)) == "EIO"
    os.unlink(c.b + "/queue"), locks_of(c.a, "--acknowledge")
    if (error := other.tries(overwrites(c.a))) != "None":
        return f"a lost lock had been acknowledged, and a process without it got {error}"
    if loser.tries(overwrites(c.a)) != "EIO":
        return "a lost lock had been acknowledged, and its holder went on"


@case(*LEASE, bug="L48")
def older_process_works_for_the_holder_of_a_lost_lock(c):
    """As a pool of workers does, or `at`. It goes on once the holder has the lock again, or has let go."""
    older, loser = Worker(c), lose_a_lock(c)
    for way in ("new = os.open(path, os.O_RDONLY); fcntl.flock(new, fcntl.LOCK_EX)", "error_of(os.close, old)"):
        if older.tries(overwrites(c.a)) != "EIO":
            return "a process that was older than a lost lock overwrote what the next holder had synced"
        loser.does(way)
        if (error := older.tries(overwrites(c.a))) != "None":
            return f"a process got {error} after the holder of the lost lock had done `{way}`"
        loser.does("fcntl.flock(new, fcntl.LOCK_UN)")


@case(*LEASE, bug="L9")
def daemon_of_the_holder_of_a_dead_mounts_lock_overwrites_its_successor(c):
    loser = lose_a_lock(c)
    kill_and_mount_again(c)
    loser.has_a_daemon_try(overwrites(c.a))
    if get(c.b + "/job") != b"B":
        return "a process had lost its lock with its mount, and its daemon overwrote what the next holder had synced"
    newer = Worker(c)
    os.kill(loser.pid, signal.SIGKILL), os.waitpid(loser.pid, 0)
    if (error := newer.tries(overwrites(c.a))) != "None" or locks_of(c.a):
        return f"the holder of a dead mount's lock had ended, and a newer process got {error} beside {locks_of(c.a)}"


@case(*LEASE, bug="L9")
def lock_of_a_dead_mount_is_forgotten_while_its_holders_hand_it_on(c):
    """Each forks and ends at once, so no holder lasts as long as a look at all processes."""
    loser, other = lose_a_lock(c), Worker(c)
    kill_and_mount_again(c)
    assert other.tries(overwrites(c.a)) == "EIO"
    loser.does("if not os.fork():\n    while not os.fork(): time.sleep(0.002)\n    os._exit(0)")
    os.kill(loser.pid, signal.SIGKILL), os.waitpid(loser.pid, 0)
    if any(other.tries(overwrites(c.a)) != "EIO" for _ in range(20)):
        return "the descriptor of a dead mount's lock went from child to child, and changes were let through"


@case(*LEASE, bug="L9")
def next_mount_forgets_that_a_lost_lock_was_acknowledged(c):
    loser, newer = lose_a_lock(c), Worker(c)
    kill_and_mount_again(c)
    if not locks_of(c.a + "/queue", "--acknowledge"):
        return "`baton losses` did not list the lock of the last mount"
    kill_and_mount_again(c)
    if (errors := [it.tries(overwrites(c.a)) for it in (loser, newer)]) != ["EIO", "None"]:
        return f"the holder of an acknowledged lock and a newer process got {errors} on the next mount"


@case(*LEASE, bug="L700")
def distant_descendant_of_the_holder_of_a_lost_lock_overwrites_its_successor(c):
    lose_a_lock(c).does(f"""
def descend(more):
    error_of(os.close, old)
    os.waitpid(child(descend, more - 1), 0) if more else {overwrites(c.a)}

os.waitpid(child(descend, 70), 0)""")
    if get(c.b + "/job") != b"B":
        return "a process had lost its lock, and its descendant of the 71st generation overwrote what the next holder had synced"




@case(*LEASE, bug="L666")
def next_holder_that_had_the_file_open_frees_the_last_ones_daemon(c):
    waiter = Worker(c)
    waiter.does("old = os.open(path, os.O_RDONLY | os.O_CREAT)")
    loser = lose_a_lock(c)
    waiter.does("fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)")
    loser.has_a_daemon_try(overwrites(c.a))
    if get(c.b + "/job") != b"B":
        return "a process that had waited for a lost lock took it, and the last holder's daemon went on"
