"""A mount with an exclusive lock is replaced, beside another mount of its machine."""
import os, signal, time
from harness import case, child, error_of, put
from helpers.locks import Worker, has_expired, holder_of_a_lock, kill_and_mount_again
from helpers.processes import wait_until
from locks.machines import LEASE, beside

PROMISE = "N93"


@case(*LEASE, bug="H1307")
def lock_that_is_taken_anew_still_stops_the_machines_other_mount(c):
    """Its holder keeps its descriptor of the dead mount."""
    other, holder = beside(c), holder_of_a_lock(c)
    kill_and_mount_again(c)
    holder.does("fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)")
    put(c.a + "/job", b"A")
    if not wait_until(lambda: not error_of(put, other + "/job", b"A"), 3):
        return "a process has taken its lost lock anew on the next mount, and another mount of its machine still refuses all changes"


@case(*LEASE, bug="H1308", promise="D15")
def mount_never_ends_if_another_loses_a_lock_while_it_stops(c):
    """The other expires because this one ends with a lock. Tasks go on working on it meanwhile."""
    def log():
        fd = os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        while True:
            error_of(os.write, fd, b"line\n"), time.sleep(0.05)

    other, _, neighbour = beside(c), holder_of_a_lock(c), Worker(c)
    neighbour.does(f"theirs = os.open({other + '/job'!r}, os.O_RDONLY); fcntl.flock(theirs, fcntl.LOCK_EX)")
    child(log), time.sleep(0.5)
    c.signal("mount-0", signal.SIGUSR1)
    assert has_expired(c, "mount-beside")
    neighbour.does("error_of(os.close, theirs)")
    if not wait_until(lambda: not c.is_running("mount-0"), 25):
        return "a mount was told to make way for the next, and four write leases later it still runs and keeps its lock"
