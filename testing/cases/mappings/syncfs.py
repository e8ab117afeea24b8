"""What syncfs and fsync cover, and which losses they report."""
import contextlib, fcntl, mmap, os, signal, subprocess, time
from harness import busy_core, case, child, error_of, get, libc, put, threads_of
from helpers.constants import IN_MEMORY, SHORT_LEASE
from helpers.files import mapping

PROMISE = "D10"



@case(*SHORT_LEASE, bug="L15", kernel="6.1")
def syncfs_after_the_mounts_death(c):
    fd, top = os.open(c.a + "/f", os.O_WRONLY | os.O_CREAT), os.open(c.a, os.O_RDONLY)
    os.write(fd, b"x" * 100_000)
    c.signal("mount-0", signal.SIGKILL)
    time.sleep(1)
    if 0 in [libc.syncfs(it) for it in (top, fd, fd)] and (left := len(get(c.b + "/f"))) != 100_000:
        return f"a later syncfs on a dead mount returned 0, and {left} of 100000 bytes are left"


@case("--write-lease", "6s", bug="W25", promise="D26")
def acknowledged_loss_fails_a_later_syncfs(c):
    put(c.a + "/f", bytes(4096))
    for path in [c.a, c.a + "/f"]:
        fd = os.open(c.a + "/f", os.O_RDWR)
        with mmap.mmap(fd, 4096) as mapping:
            mapping[:3] = b"new"
            c.expire()
            assert error_of(mapping.flush), "the store was not lost"
        error_of(os.close, fd)
        assert c.baton("losses", path, "--acknowledge") == 0
        if libc.syncfs(os.open(c.a, os.O_RDONLY)) != 0:
            return "syncfs failed through a descriptor that was opened after every loss had been acknowledged"


@case("--write-lease", "6s", bug="L15", kernel="6.1", fails="always")
def syncfs_after_the_death_of_a_mount_and_its_heir(c):
    """This concerns only Linux 6.1 and 6.12."""
    pid, fd = c.pid("mount-0"), os.open(c.a + "/f", os.O_WRONLY | os.O_CREAT)
    for it in subprocess.run(["pgrep", "-P", str(pid), "fuse-sync-guard"], capture_output=True).stdout.split():
        os.kill(int(it), signal.SIGKILL)
    os.write(fd, b"x" * 100_000)
    os.kill(pid, signal.SIGKILL)
    time.sleep(1)
    if 0 in [libc.syncfs(fd) for _ in range(3)]:
        return "a mount was killed with its heir and an unsynced write, and a later syncfs returned 0"


@case(*IN_MEMORY, small="2G", bug="L2")
def syncfs_misses_stores(c):
    """Fails under Linux 7.3."""
    files, pages = 8, 2500
    arrays = [mapping(f"{c.a}/{n}", pages * 8192) for n in range(files)]
    root = os.open(c.a, os.O_RDONLY)
    for value in (1, 2, 3):
        for array in arrays:
            array[::8192] = bytes([value]) * pages
        if libc.syncfs(root) != 0:
            return "syncfs failed on a healthy cluster"
    c.signal("mount-0", signal.SIGKILL)
    if lost := sum(pages - get(f"{c.b}/{n}")[::8192].count(value) for n in range(files)):
        return f"syncfs returned 0, the mount died, and the stores into {lost} of {files * pages} pages are gone"


# The writer is frozen for as long as an emulated machine takes to read every file, and must not expire meanwhile.
@case(*IN_MEMORY, "--write-lease", "120s", small="1G", bug="L2", kernel="6.12")
def sync_misses_stores(c):
    """`sync` waits for every mount of its machine, frozen ones too, so this needs a machine of its own."""
    assert os.environ.get("TMPDIR") == "/scratch", "this case runs only under scripts/in-kernel"
    arrays = [mapping(f"{c.a}/{n}", 1 << 20) for n in range(16)]
    for value in range(1, 11):
        for array in arrays:
            array[::8192] = bytes([value]) * 128
        os.sync()
        c.signal("mount-0", signal.SIGSTOP)
        missing = sum(get(f"{c.b}/{n}")[::8192].count(value) != 128 for n in range(16))
        c.signal("mount-0", signal.SIGCONT)
        if missing:
            return f"sync number {value} returned, the mount fell silent, and {missing} of 16 files lack their stores"
        time.sleep(1)


@case(*IN_MEMORY, small="1G", bug="H2", kernel="6.1", busy=True)
def syncfs_aborts_the_mount(c):
    """Fails under Linux 6.1 and 6.12. The mount shares a core with a render, and its workers have the lower priority."""
    def write(n):
        fd = os.open(f"{c.a}/{n}", os.O_WRONLY | os.O_CREAT)
        while os.pwrite(fd, b"x", 0):
            pass

    def sync():
        fd = os.open(c.a, os.O_RDONLY)
        while libc.syncfs(fd) == 0:
            pass

    core = busy_core(1)
    for thread, name in threads_of(c.pid("mount-0")).items():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread, [core])
            if name.startswith("tokio"):
                os.setpriority(os.PRIO_PROCESS, thread, 19)
    for n in range(2):
        child(write, n), child(sync)
    for seconds in range(150):
        time.sleep(1)
        if b"panicked" in get(c.dir + "/log/mount-0.log") or not c.is_running("mount-0"):
            return f"with no fault, the mount's process aborted after {seconds + 1} s of writes and syncfs"


@case(*IN_MEMORY, "--write-lease", "6s", small="1G", bug="W16", promise="D25")
def fsync_hides_a_loss_beside_any_locked_file(c):
    put(c.a + "/store", b"This is no SQLite database.")
    log = os.open(c.a + "/store-wal", os.O_WRONLY | os.O_CREAT)
    os.write(log, b"1"), os.fsync(log), os.write(log, b"2")
    c.expire()
    error_of(os.close, log)
    fcntl.lockf(os.open(c.a + "/store", os.O_RDWR), fcntl.LOCK_EX)
    if not error_of(os.fsync, os.open(c.a + "/store-wal", os.O_WRONLY)) and get(c.b + "/store-wal") != b"12":
        return "fsync succeeds for a file that lacks a lost write, and that belongs to no SQLite database"
