"""Locks whose mount has stopped or died."""
import fcntl, glob, os, shutil, signal
from harness import MNT_DETACH, background, case, error_of, get, libc, put, run
from helpers.constants import MNT_FORCE
from helpers.locks import LONG_LEASES, Worker, another_mount, changes_behind_a_reader, kill_and_mount_again, mount_again
from helpers.processes import wait_until

PROMISE = "N93"


@case(*LONG_LEASES, bug="L46", promise="N94")
def changes_outlast_the_lock_of_a_mount_that_is_stopped(c):
    return changes_behind_a_reader(c, fcntl.flock, lambda _: c.signal("mount-0", signal.SIGTERM))


@case(*LONG_LEASES, bug="L46", promise="N94")
def changes_outlast_the_lock_of_a_mount_that_is_aborted(c):
    return changes_behind_a_reader(c, fcntl.lockf, lambda _: libc.umount2(c.a.encode(), MNT_FORCE))


def lock_of_the_last_mount(c, lock, replace, has_notes=True):
    """`replace` ends mount A, and has another take its place, as the package's unit does."""
    put(c.a + "/queue", b""), put(c.a + "/job", b"0")
    loser, reader = Worker(c), Worker(c)
    loser.does(f"old = os.open(path, os.O_RDWR); fcntl.{lock}(old, fcntl.LOCK_EX)")
    reader.does(f"old = os.open(path + '.lock', os.O_RDWR | os.O_CREAT); fcntl.{lock}(old, fcntl.LOCK_EX); fcntl.{lock}(old, fcntl.LOCK_UN)")
    replace(c.pid("mount-0"))
    getattr(fcntl, lock)(theirs := os.open(c.b + "/queue", os.O_RDWR), fcntl.LOCK_EX)
    put(c.b + "/job", b"B"), os.close(theirs)
    overwrites = f"put({c.a + '/job'!r}, b'A')"
    # A lookup gets ENOMEM if the next mount expires during it, as that does when its predecessor ends.
    if (error := loser.tries(overwrites)) == "ENOMEM":
        error = loser.tries(overwrites)
    if error != "EIO" or get(c.b + "/job") != b"B":
        return f"a process had lost its lock with its mount, and through the next it got {error} and left {get(c.b + '/job')} of the next holder's file"
    if not has_notes:
        # Nothing then tells its descriptor from that of a holder.
        reader.does("error_of(os.close, old)")
    if loser.tries("os.open(path, os.O_RDWR)") != "EIO":
        return "a process had lost its lock with its mount, and the next mount gave it a descriptor that it could map for writing"
    loser.does(f"new = os.open(path, os.O_WRONLY); fcntl.{lock}(new, fcntl.LOCK_EX); {overwrites}; os.close(new)")
    loser.does(f"error_of(os.close, old); {overwrites}")
    reader.does(overwrites)


def fresh_run():
    assert run("mount", "-t", "tmpfs", "-o", "mode=755", "none", "/run") == 0


@case("--servers", "1", "--write-lease", "6s", bug="L48")
def holder_of_a_lock_outlives_its_killed_mount(c):
    def replace(_):
        for _ in range(2):
            kill_and_mount_again(c)

    return lock_of_the_last_mount(c, "lockf", replace)


@case("--servers", "1", "--write-lease", "6s", bug="L48")
def holder_of_a_lock_outlives_its_detached_mount(c):
    def replace(old):
        assert libc.umount2(c.a.encode(), MNT_DETACH) == 0
        os.unlink(c.dir + "/run/mount-0.pid"), mount_again(c)
        os.kill(old, signal.SIGTERM)

    return lock_of_the_last_mount(c, "flock", replace)


@case("--servers", "1", "--write-lease", "6s", bug="L48")
def holder_of_a_lock_outlives_the_container_of_its_mount(c):
    def replace(_):
        for _ in range(2):
            fresh_run(), kill_and_mount_again(c)

    return lock_of_the_last_mount(c, "flock", replace, has_notes=False)


@case("--servers", "1", "--write-lease", "6s", bug="L48")
def holder_of_a_lock_outlives_its_detached_mount_in_another_container(c):
    def replace(old):
        bystander = Worker(c)
        bystander.does("old = os.open(path + '.other', os.O_RDWR | os.O_CREAT)")
        assert libc.umount2(c.a.encode(), MNT_DETACH) == 0
        fresh_run(), os.unlink(c.dir + "/run/mount-0.pid"), mount_again(c)
        # A mount that lives has lost nothing.
        bystander.does(f"put({c.a + '/job'!r}, b'0'); os.close(old)")
        os.kill(old, signal.SIGTERM)

    return lock_of_the_last_mount(c, "lockf", replace, has_notes=False)


@case("--servers", "1", bug="W43", fails="always")
def opener_is_taken_for_a_holder_by_a_mount_with_another_run(c):
    opener = Worker(c)
    opener.does("old = os.open(path, os.O_RDWR | os.O_CREAT)")
    fresh_run(), kill_and_mount_again(c)
    if (error := opener.tries(f"put({c.a + '/job'!r}, b'A')")) != "None":
        return f"a process that had never had a lock got {error} on the next mount, which had another /run"


@case("--servers", "1", bug="L48")
def lock_is_granted_though_the_next_mount_could_not_hear_of_it(c):
    put(c.a + "/queue", b"")
    assert run("mount", "-t", "tmpfs", "-o", "mode=755,size=64k", "none", "/run") == 0
    run("dd", "if=/dev/zero", "of=/run/filler")
    ours, theirs = (os.open(it + "/queue", os.O_RDWR) for it in (c.a, c.b))
    if (error := error_of(fcntl.flock, ours, fcntl.LOCK_EX)) != "ENOLCK":
        return f"with no room in /run, a lock gave {error}"
    os.unlink("/run/filler")
    if error_of(fcntl.flock, theirs, fcntl.LOCK_EX | fcntl.LOCK_NB):
        return "a lock that had been refused kept another mount out"
    os.close(theirs)
    if error := error_of(fcntl.flock, ours, fcntl.LOCK_EX):
        return f"with room in /run again, a lock gave {error}"


def opener_beside_a_dead_mounts_flock(c, flags):
    put(c.a + "/queue", b"")
    opener, holder = Worker(c), Worker(c)
    opener.does(f"old = os.open(path, {flags})")
    holder.does("old = os.open(path, os.O_RDWR); fcntl.flock(old, fcntl.LOCK_EX)")
    kill_and_mount_again(c)
    holder.does("error_of(os.close, old)")
    if (error := opener.tries(f"put({c.a + '/job'!r}, b'A')")) != "None":
        return f"a process that had never had a lock got {error} on the next mount, though the holder had closed their file"


@case("--servers", "1", bug="W43")
def opener_is_taken_for_the_holder_of_a_dead_mounts_flock(c):
    return opener_beside_a_dead_mounts_flock(c, os.O_RDWR)


@case("--servers", "1", bug="W43")
def reader_is_taken_for_the_holder_of_a_writers_flock(c):
    return opener_beside_a_dead_mounts_flock(c, os.O_RDONLY)


@case("--servers", "1", bug="W43")
def opener_is_taken_for_the_holder_of_a_dead_mounts_lock(c):
    """The lock of an open file description goes on stopping those who may share it."""
    put(c.a + "/queue", b""), put(c.a + "/queue.shared", b"")
    opener, holder, sharer = Worker(c), Worker(c), Worker(c)
    opener.does("old = os.open(path, os.O_RDWR)")
    # The mount sees only the call of a process that is asleep, so this one has to wait for its lock.
    fcntl.lockf(theirs := os.open(c.b + "/queue", os.O_RDWR), fcntl.LOCK_EX)
    holder.does("old = os.open(path, os.O_RDWR)")
    locking = background(holder.does, "fcntl.lockf(old, fcntl.LOCK_EX)")
    assert wait_until(lambda: get(f"/proc/{holder.pid}/syscall").startswith(b"72 "))  # fcntl
    os.close(theirs), locking.join()
    sharer.does("old = os.open(path + '.shared', os.O_RDWR)\n"
                "os.waitpid(child(fcntl.fcntl, old, fcntl.F_OFD_SETLKW, struct.pack('hhqqq', fcntl.F_RDLCK, 0, 0, 0, 0)), 0)")
    kill_and_mount_again(c)
    makes = f"put({c.a + '/job'!r}, b'A')"
    assert holder.tries(makes) == "EIO"
    holder.does("error_of(os.close, old)")
    if (error := opener.tries(makes)) != "None":
        return f"a process that had never had a lock got {error} on the next mount, once the holder had closed their file"
    if sharer.tries(makes) != "EIO":
        return "a process that shared the lock of an open file description went on through the next mount"


@case("--servers", "1", bug="S19", promise="N80")
def anybody_can_forge_the_notes_of_a_mount_without_a_umask(c):
    fresh_run()
    os.umask(0), another_mount(c, "unshare", "--fork", "--kill-child")
    assert wait_until(lambda: glob.glob("/run/baton/*"))
    forgeable = lambda: [it for it in glob.glob("/run/baton/**", recursive=True) if os.stat(it).st_mode & 0o022]
    found = forgeable()
    shutil.rmtree("/run/baton")
    fcntl.flock(os.open(c.a + "/queue", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    assert glob.glob("/run/baton/*.locks")
    if found := found + forgeable():
        return f"any user may write {found}"
