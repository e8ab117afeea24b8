"""A lock that is lost on one mount, and changes through another of the same kernel.

The mounts of `baton up` play different machines, so there a lost lock stops only its holder. machines.py has two mounts of one.
"""
import json, os, signal, subprocess, time
from harness import BATON, MNT_DETACH, background, case, get, libc, put
from helpers.locks import LONG_LEASES, Worker, holder_of_a_lock, lose_a_lock, mount_again, succeed_it

PROMISE = "N93"
THREE_MOUNTS = ("--servers", "1", "--mounts", "3", "--write-lease", "6s")


def job(c):
    """As the third mount has it, quoted."""
    return repr(c.dir + "/mnt/2/job")


@case(*THREE_MOUNTS, bug="L48")
def holder_of_a_lost_lock_goes_through_a_mount_at_another_path(c):
    lose_a_lock(c).tries(f"put({job(c)}, b'A')")
    if get(c.b + "/job") != b"B":
        return "a process had lost its lock on one mount, and through another overwrote what the next holder had synced"


@case(*THREE_MOUNTS, bug="L48")
def expiry_of_one_mount_fails_more_calls_of_another_than_its_holders(c):
    loser, makes = lose_a_lock(c), f"put({c.dir + '/mnt/2/frame'!r}, b'A')"
    errors = [it.tries(makes) for it in (loser, Worker(c))]
    loser.does("error_of(os.close, old)")
    if (errors := [*errors, loser.tries(makes)]) != ["EIO", "None", "None"]:
        return f"on another mount, the holder of a lost lock, a newer process, and the holder after its close got {errors}"


def writes_through_an_older_descriptor(c, fault):
    loser = holder_of_a_lock(c, f"fd = os.open({job(c)}, os.O_WRONLY)")
    succeed_it(c, fault)
    loser.tries("os.write(fd, b'A'); os.fsync(fd)")
    if get(c.b + "/job") != b"B":
        return "a process's lock had passed on, and its descriptor of another mount overwrote what the next holder had synced"


@case(*THREE_MOUNTS, bug="L48")
def holder_of_a_frozen_mounts_lock_writes_through_another(c):
    return writes_through_an_older_descriptor(c, signal.SIGSTOP)


@case(*THREE_MOUNTS, bug="L48")
def holder_of_a_killed_mounts_lock_writes_through_another(c):
    return writes_through_an_older_descriptor(c, signal.SIGKILL)


@case(*THREE_MOUNTS, bug="L48")
def holder_of_a_stopped_mounts_lock_writes_through_another(c):
    return writes_through_an_older_descriptor(c, signal.SIGTERM)


@case("--servers", "1", "--mounts", "3", "--write-lease", "600s", bug="L48")
def lock_that_stands_stops_its_holder_because_its_mount_is_frozen(c):
    holder = holder_of_a_lock(c)
    c.signal("mount-0", signal.SIGSTOP)
    time.sleep(1)
    if (error := holder.tries(f"put({job(c)}, b'A')")) != "None":
        return f"a process whose lock still stood on a frozen mount got {error} on another"


def replace_its_mount(c):
    """Returns the pid of the old one, which lives on."""
    old = c.pid("mount-0")
    assert libc.umount2(c.a.encode(), MNT_DETACH) == 0
    os.unlink(c.dir + "/run/mount-0.pid"), mount_again(c)
    return old


@case(*THREE_MOUNTS, bug="L603")
def lock_of_a_frozen_mount_stops_nobody_on_its_replacement(c):
    loser = holder_of_a_lock(c)
    succeed_it(c, signal.SIGSTOP, replace_its_mount(c))
    if loser.tries(f"put({c.a + '/job'!r}, b'A')") != "EIO" or get(c.b + "/job") != b"B":
        return "a detached mount froze, and through the next at its path a lock's holder overwrote what its successor had synced"


@case(*THREE_MOUNTS, bug="L604")
def descriptor_on_the_next_mount_outlasts_the_old_mounts_lock(c):
    loser, old = holder_of_a_lock(c), replace_its_mount(c)
    loser.does(f"fd = os.open({c.a + '/job'!r}, os.O_WRONLY)")
    succeed_it(c, signal.SIGTERM, old)
    if loser.tries("os.write(fd, b'A'); os.fsync(fd)") != "EIO" or get(c.b + "/job") != b"B":
        return "a detached mount was stopped, and a descriptor of the next overwrote what the lock's next holder had synced"


@case(*THREE_MOUNTS, bug="H660")
def one_lost_lock_puts_the_later_locks_of_its_mount_in_doubt(c):
    put(c.b + "/queue.shared", b"")
    readers, loser = [Worker(c), Worker(c)], lose_a_lock(c)
    [it.does("fcntl.flock(os.open(path + '.shared', os.O_RDONLY), fcntl.LOCK_SH)") for it in readers]
    listed = json.loads(subprocess.check_output([BATON, "losses", c.b, "--json"]))["locks"]
    if [it["processes"] for it in listed] != [[loser.pid]]:
        return f"one process had lost a lock, and another mount listed {listed}"
    loser.does("fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)")
    if (errors := [it.tries(f"put({job(c)}, b'A')") for it in (*readers, loser)]) != ["None"] * 3:
        return f"two holders of a shared lock, and a process that had taken its lost lock anew, got {errors} on another mount"


@case(*THREE_MOUNTS, bug="L663")
def weaker_lock_on_another_mount_passes_for_that_of_a_frozen_one(c):
    loser = holder_of_a_lock(c)
    succeed_it(c, signal.SIGSTOP)
    loser.does(f"fcntl.flock(os.open({c.b + '/queue'!r}, os.O_RDONLY), fcntl.LOCK_SH)")
    if loser.tries(f"put({job(c)}, b'A')") != "EIO":
        return "a process had lost an exclusive lock on a frozen mount, and went on once it had a shared one on another"


@case("--servers", "1", *LONG_LEASES, bug="L668")
def holder_goes_through_another_mount_before_its_own_hears_of_its_eviction(c):
    loser = holder_of_a_lock(c, "time.sleep(0.1)")
    c.signal("mount-0", signal.SIGSTOP)
    background(c.baton, "evict", "mount-0"), succeed_it(c, signal.SIGSTOP)
    loser.tries(f"put({job(c)}, b'A')")
    if get(c.b + "/job") != b"B":
        return "a frozen mount was evicted, and through another a lock's holder overwrote what the next had synced"
