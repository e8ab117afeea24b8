"""Two mounts of one machine, of which one loses an exclusive lock. Mount B plays another machine."""
import fcntl, os, signal, subprocess, time
from harness import BATON, background, case, error_of, get, put
from helpers.locks import Worker, address_of, has_expired, holder_of_a_lock, lose_a_lock, succeed_it
from helpers.processes import is_stopped, wait_until

PROMISE = "N93"
LEASE = ("--servers", "1", "--write-lease", "6s")


def beside(c):
    """Another mount of A's machine."""
    os.mkdir(path := c.dir + "/mnt/beside")
    with open(c.dir + "/log/mount-beside.log", "w") as log:
        process = subprocess.Popen([BATON, "mount", address_of(c), path], stdout=log, stderr=log)
    put(c.dir + "/run/mount-beside.pid", str(process.pid).encode())
    assert wait_until(lambda: os.path.ismount(path))
    return path


def freeze_a_writer(c):
    """It has written the file `job` on a third machine."""
    Worker(c).does(f"os.write(os.open({c.dir + '/mnt/2/job'!r}, os.O_WRONLY), b'00')")
    c.signal("mount-2", signal.SIGSTOP)
    # Its other threads go on answering until the one that takes the signal has had a processor.
    assert wait_until(lambda: is_stopped(c.pid("mount-2")))


def has_a_daemon_overwrite(c, first):
    job = beside(c) + "/job"
    lose_a_lock(c).has_a_daemon_try(f"put({job!r}, b'A')", first)
    if get(c.b + "/job") != b"B":
        return "a process had lost its lock, and through another mount its orphan overwrote what the next holder had synced"


@case(*LEASE, bug="L48")
def daemon_of_the_holder_of_a_lost_lock_goes_through_a_mount_at_another_path(c):
    return has_a_daemon_overwrite(c, first="os.setsid()")


@case(*LEASE, bug="L48")
def orphan_under_a_subreaper_goes_through_a_mount_at_another_path(c):
    """It keeps the session of the judge, which adopts it, so it looks like a child of that."""
    return has_a_daemon_overwrite(c, first="None")


def stores_through_another_mount(c, fault, loser_goes_on=lambda: None):
    loser = holder_of_a_lock(c, f"fd = os.open({beside(c) + '/job'!r}, os.O_RDWR); page = mmap.mmap(fd, 1)")
    succeed_it(c, fault)
    loser_goes_on()
    loser.tries("page[0] = ord('A'); page.flush()")
    # Its store must not wait in a page until changes go through again.
    os.kill(loser.pid, signal.SIGKILL), os.waitpid(loser.pid, 0)
    assert wait_until(lambda: not error_of(put, c.dir + "/mnt/beside/carries-on", b""))
    if get(c.b + "/job") != b"B":
        return "a process had lost its lock, and its mapping on another mount overwrote what the next holder had synced"


@case(*LEASE, bug="L48")
def holder_of_a_lost_lock_stores_through_a_mount_at_another_path(c):
    return stores_through_another_mount(c, signal.SIGKILL)


@case(*LEASE, bug="L48")
def holder_of_a_frozen_mounts_lock_stores_through_a_mount_at_another_path(c):
    return stores_through_another_mount(c, signal.SIGSTOP, lambda: background(lambda: (time.sleep(3), c.signal("mount-0", signal.SIGCONT))))


@case("--servers", "1", "--mounts", "3", "--write-lease", "12s", bug="L48", promise="N94")
def call_that_waits_on_another_mount_outlasts_its_lock(c):
    """The holder's truncate waits for a writer that froze after the lock's mount, and so has the later lease."""
    loser = holder_of_a_lock(c, f"fd = os.open({beside(c) + '/job'!r}, os.O_WRONLY)")
    c.signal("mount-0", signal.SIGSTOP), time.sleep(2)
    freeze_a_writer(c)
    call = background(loser.tries, "os.ftruncate(fd, 0)")
    fcntl.flock(os.open(c.b + "/queue", os.O_RDWR), fcntl.LOCK_EX)
    c.signal("mount-2", signal.SIGCONT), call.join()
    if not get(c.b + "/job"):
        return "a truncate waited on another mount of its machine, and was made after its caller's lock had passed on"


def waits_through(c, end_the_lock):
    """The holder's truncate waits for a frozen writer, which wakes once the lock has passed on. The call's own mount is frozen too."""
    loser = holder_of_a_lock(c, f"fd = os.open({beside(c) + '/job'!r}, os.O_WRONLY)")
    freeze_a_writer(c)
    call = background(loser.tries, "os.ftruncate(fd, 0)")
    # Linux first asks for an attribute, which waits for a read lease.
    time.sleep(3.5), c.signal("mount-beside", signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid("mount-beside")))
    assert call.is_alive(), "the truncate has not waited"
    end_the_lock()
    fcntl.flock(os.open(c.b + "/queue", os.O_RDWR), fcntl.LOCK_EX)
    c.signal("mount-2", signal.SIGCONT), time.sleep(1), c.signal("mount-beside", signal.SIGCONT), call.join()
    if not get(c.b + "/job"):
        return "a truncate waited on another mount of its machine, and was made after its caller's lock had passed on"


@case("--servers", "1", "--mounts", "3", "--write-lease", "12s", bug="L668", promise="N94")
def evicted_mount_gives_up_a_lock_under_which_another_has_a_call_waiting(c):
    return waits_through(c, lambda: c.baton("evict", "mount-0"))


@case("--servers", "1", "--mounts", "3", "--write-lease", "12s", bug="L48", promise="N94")
def stopping_mount_gives_up_a_lock_under_which_another_has_a_call_waiting(c):
    return waits_through(c, lambda: c.signal("mount-0", signal.SIGTERM))


@case("--servers", "1", "--read-lease", "4s", "--write-lease", "12s", bug="L668")
def orphan_goes_through_another_mount_before_its_own_hears_of_its_eviction(c):
    job, loser = beside(c) + "/job", holder_of_a_lock(c, "time.sleep(0.1)")
    orphan = Worker(c)
    c.signal("mount-0", signal.SIGSTOP)
    background(c.baton, "evict", "mount-0"), succeed_it(c, signal.SIGSTOP)
    if (errors := [it.tries(f"put({job!r}, b'A')") for it in (loser, orphan)]) != ["EIO"] * 2 or get(c.b + "/job") != b"B":
        return f"a frozen mount was evicted, and on another a lock's holder and its helper got {errors} after the lock had passed on"


@case("--servers", "1", "--read-lease", "8s", "--write-lease", "30s", bug="L48", promise="B9")
def mount_loses_writes_because_another_has_lost_a_lock(c):
    """They stay in its buffer for half a read lease. It takes changes again once the holder has closed the file."""
    other, loser, artist = beside(c), holder_of_a_lock(c), Worker(c)
    put(c.b + "/cache", b"0")
    artist.does(f"page = mmap.mmap(os.open({other + '/cache'!r}, os.O_RDWR), 1); page[0] = ord('S')")
    artist.does(f"os.write(os.open({other + '/scene'!r}, os.O_WRONLY | os.O_CREAT), b'S' * 100_000)")
    c.signal("mount-0", signal.SIGKILL)
    # Its lock stands for far longer than its process takes to end.
    if not wait_until(lambda: artist.tries(f"put({other + '/job'!r}, b'A')") == "EIO", 10):
        return "a mount had died with an exclusive lock, and another of its machine went on taking changes"
    assert has_expired(c, "mount-beside")
    if get(c.b + "/scene") != b"S" * 100_000 or get(c.b + "/cache") != b"S":
        return "a mount lost writes that had returned, because another of its machine had died with a lock"
    loser.does("error_of(os.close, old)")
    artist.does(f"put({other + '/job'!r}, b'A'); assert not libc.syncfs(os.open({other!r}, os.O_RDONLY))")


@case(*LEASE, bug="L48", promise="D17")
def outage_of_the_servers_stops_a_machine_that_has_an_exclusive_lock(c):
    other, holder = beside(c), holder_of_a_lock(c)
    holder.does(f"fd = os.open({other + '/job'!r}, os.O_WRONLY); os.write(fd, b'1'); os.fsync(fd)")
    c.signal("server-0", signal.SIGSTOP), time.sleep(7)
    background(lambda: (time.sleep(2), c.signal("server-0", signal.SIGCONT)))
    if (error := holder.tries("os.write(fd, b'2'); os.fsync(fd); time.sleep(2); os.write(fd, b'3')")) != "None":
        return f"the servers were away for longer than a write lease, and the holder of a lock got {error} on another mount"
