"""Stores into mappings behind a chmod, an fsync, a punch or a copy that gets no processor."""
import ctypes, mmap, os, random, signal, subprocess, time
from harness import background, case, child, demote, error_of, get, libc, put, timed
from helpers.constants import MS_SYNC, PAGE, SHORT_LEASE
from helpers.containers import Container
from helpers.files import by_sendfile, mapped, size_without_sync
from helpers.processes import pauser, soon
from helpers.starving import crowded_core, feed, starved_in

PROMISE = "D9"
ZERO_RANGE = 0x10


def stores_behind_a_starved_call(c, name, call):
    core, libc.mmap.restype = crowded_core(), ctypes.c_void_p
    for n in range(6):
        put(f"{c.b}/{n}", b"o" * PAGE)
        ours, theirs = os.open(f"{c.a}/{n}", os.O_RDWR), os.open(f"{c.b}/{n}", os.O_WRONLY | os.O_APPEND)
        late = starved_in(c, core, call, ours)
        os.write(theirs, b"n" * PAGE)
        os.fsync(theirs)

        def store():
            assert os.fstat(ours).st_size == 2 * PAGE
            pages = libc.mmap(None, 2 * PAGE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, ours, 0)
            ctypes.memmove(pages + PAGE, b"A" * PAGE, PAGE)
            feed(late)
            time.sleep(0.2)
            assert libc.msync(ctypes.c_void_p(pages), 2 * PAGE, MS_SYNC) == 0

        if os.waitpid(child(store), 0)[1] == 0 and (left := get(f"{c.b}/{n}").count(b"A")) != PAGE:
            return f"msync returned 0, and {left} of {PAGE} stored bytes are left, because another process's {name} had had no processor"


@case("--servers", "1", bug="L11", busy=True)
def starved_chmod_loses_stores_before_msync(c):
    return stores_behind_a_starved_call(c, "chmod", lambda fd: os.fchmod(fd, 0o664))


@case(bug="L70", kernel="6.12", busy=True)
def starved_fsync_loses_the_stores_that_it_holds_back(c, seconds=4, open_ours=None):
    """Before Linux 6.16 it holds write-backs back while it waits for earlier ones, and their pages count as clean."""
    def sync():
        """Linux lets a thread that wakes go first, unless it has had more than its share."""
        demote(0, core)
        while os.sched_getscheduler(0) == os.SCHED_IDLE:
            pass
        os.fsync(ours), time.sleep(60)

    put(c.a + "/f", b"o" * 3 * PAGE)
    deputy = int(subprocess.check_output(["pgrep", "-P", str(c.pid("mount-0")), "fuse-deputy"]).split()[0])
    core, ours, theirs = crowded_core(), open_ours("/f") if open_ours else os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_WRONLY)
    pages, freeze, syncer = mmap.mmap(ours, 3 * PAGE), pauser(c, 2, "mount-0"), child(sync)
    is_holding = lambda: b"nowrite" in get(f"/proc/{syncer}/stack")
    # It would drop the second page while that is dirty, and so wait for its write-back.
    os.kill(deputy, signal.SIGSTOP), time.sleep(1)
    # On a slow machine it may be starved too early, with a page locked that this process needs.
    child(lambda: (time.sleep(seconds + 3), feed(syncer), time.sleep(60)))
    pages[0] = pages[PAGE]
    freeze(), os.sched_setscheduler(syncer, os.SCHED_FIFO, os.sched_param(1)), soon(is_holding, 1), demote(syncer, core)
    pages[PAGE] = ord("A")
    libc.sync_file_range(ours, ctypes.c_long(0), ctypes.c_long(0), 2)
    c.signal("mount-0", signal.SIGCONT)
    background(lambda: (os.pwrite(theirs, b"B", 2 * PAGE), os.fsync(theirs))).join(seconds)
    feed(syncer)
    error = error_of(os.fsync, ours)
    if get(c.b + "/f")[PAGE] != ord("A"):
        return f"with no fault, a store was lost behind a starved fsync, and the next gave {error}"


@case(*SHORT_LEASE, bug="L70", kernel="6.12", busy=True)
def fsync_that_is_starved_for_half_a_write_lease_loses_stores(c):
    return starved_fsync_loses_the_stores_that_it_holds_back(c, 5)


@case(bug="L70", kernel="6.12", busy=True)
def starved_fsync_from_outside_a_container_loses_stores(c, container=None):
    container = container or Container(c)
    put(c.dir + "/run/mount-0.pid", b"%d" % container.pid)
    c.a = c.b
    return starved_fsync_loses_the_stores_that_it_holds_back(c, 8, container.sent_descriptor)


def write_from_a_frozen_mount(c, start, path):
    """Leaves a process waiting in the fault on its buffer, with that file locked."""
    put(c.b + "/source", b"s" * PAGE)
    (hear, tell), freeze = os.pipe(), pauser(c, 60, "mount-2")

    def write():
        """No other process may have the source open, since its exit would wait too."""
        buffer = mmap.mmap(os.open(c.dir + "/mnt/2/source", os.O_RDONLY), PAGE, prot=mmap.PROT_READ)
        fd = os.open(path, os.O_WRONLY)
        os.write(tell, b"!"), time.sleep(0.5), os.pwrite(fd, buffer, 3 * PAGE)

    writer = start(write)
    os.read(hear, 1), freeze(), time.sleep(1)
    return writer


@case("--mounts", "3", bug="L70", kernel="6.12", busy=True)
def starved_fsync_from_outside_loses_stores_beside_a_write_that_waits(c):
    container = Container(c)
    put(c.b + "/other", b"")
    write_from_a_frozen_mount(c, container.start, container.path + "/other")
    verdict = starved_fsync_from_outside_a_container_loses_stores(c, container)
    c.signal("mount-2", signal.SIGCONT)
    return verdict


@case("--mounts", "3", bug="L70", promise="D15", kernel="6.12")
def take_back_waits_for_a_lock_whose_holder_holds_nothing_back(c):
    put(c.a + "/f", b"o" * PAGE), os.chown(c.a + "/f", 1000, 1000), os.chmod(c.a + "/f", 0o640)
    ours, theirs = os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_WRONLY)
    pages = mmap.mmap(ours, PAGE)
    writer = write_from_a_frozen_mount(c, child, c.a + "/f")
    pages[0] = ord("A")
    took, stack = timed(os.pwrite, theirs, b"B", 1), get(f"/proc/{writer}/stack")
    c.signal("mount-2", signal.SIGCONT)
    if b"fuse_file_write_iter" not in stack:
        return f"another mount's write took {took:.0f} s, and ended only after the lock's holder"
    if (seen := (error_of(os.fsync, ours), get(c.b + "/f")[:2], os.fstat(ours).st_mode & 0o777)) != (None, b"AB", 0o640):
        return f"another mount's write took {took:.0f} s, and then the sync, the bytes and the mode were {seen}"


def store_behind_a_late_erasure(c, call, is_made, flags):
    """The call has had its answer, and Linux has yet to erase its bytes in the pages. Another mount writes one of them
    and syncs it, and then ours stores another. Returns what the mapping and the file show of the two."""
    core, path = crowded_core(), "/f"
    put(c.b + path, b"o" * 2 * PAGE)
    ours, theirs = os.open(c.a + path, flags), os.open(c.b + path, os.O_WRONLY)
    has_returned, returns = os.pipe()
    late = starved_in(c, core, lambda: (call(ours), os.write(returns, b"!")), seconds=1.5)
    while not is_made(get(c.b + path)):
        time.sleep(0.01)
    os.pwrite(theirs, b"W", 150), os.fsync(theirs)
    pages = mapped(c.a + path, PAGE)
    pages[1:2] = b"S"
    feed(late), os.read(has_returned, 1)
    shown = pages[150:151] + pages[1:2]
    pages.flush()
    return shown, get(c.b + path)[150:151] + get(c.b + path)[1:2]


def behind_a_late_punch(c, offset, length):
    punch = lambda fd: libc.fallocate(fd, 3, ctypes.c_long(offset), ctypes.c_long(length))
    if (left := store_behind_a_late_erasure(c, punch, lambda data: data[150] == 0, os.O_RDWR)) != (b"WS", b"WS"):
        return f"after a punch, another mount's synced W and a stored S, the mapping and the file had {left}"


@case("--servers", "1", bug="L30", promise="D35", busy=True)
def starved_punch_puts_zeros_over_a_later_synced_write(c):
    return behind_a_late_punch(c, 100, 100)


@case("--servers", "1", bug="L30", promise="D35", busy=True)
def starved_punch_throws_a_later_store_away(c):
    return behind_a_late_punch(c, 0, PAGE)


@case("--servers", "1", "--mounts", "3", bug="W32", promise="D40")
def punch_returns_before_a_slow_mount_has_caught_up(c):
    """That mount stands still for less than a read lease. Meanwhile a third asks for the right to buffer."""
    put(c.a + "/f", b"o" * PAGE)
    ours, theirs, slow = os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_WRONLY), os.open(c.dir + "/mnt/2/f", os.O_RDONLY)
    pages, pause = mmap.mmap(slow, PAGE, prot=mmap.PROT_READ), pauser(c, 0.8, "mount-2")
    os.pwrite(ours, b"o", 100), pages[100], pause()
    background(lambda: (time.sleep(0.1), os.pwrite(theirs, b"W", 0)))
    assert libc.fallocate(ours, ZERO_RANGE, ctypes.c_long(100), ctypes.c_long(PAGE)) == 0
    if (seen := (pages[100], len(by_sendfile(slow, 0, 2 * PAGE)))) != (0, PAGE + 100):
        return f"after a fallocate had zeroed a byte and made the size {PAGE + 100}, another mount's mapping and sendfile showed {seen}"


@case("--servers", "1", bug="W32", promise="D15")
def punch_and_a_fetch_on_another_mount_wait_for_each_other(c):
    """There is no fault. The fetch needs the right to buffer, and the punch keeps that until the fetch's mount has caught up."""
    put(c.a + "/f", b"o" * PAGE)
    ours, theirs, slow = os.open(c.a + "/f", os.O_WRONLY), os.open(c.b + "/f", os.O_RDWR), 0

    def load():
        pages = mmap.mmap(theirs, PAGE)
        while True:
            pages[0], time.sleep(0.001)

    loader = child(load)
    for size in range(PAGE + 1, PAGE + 11):
        time.sleep(0.05)
        slow += timed(libc.fallocate, ours, ZERO_RANGE, ctypes.c_long(100), ctypes.c_long(size - 100)) > 1.9
        if (believed := size_without_sync(theirs)) < size:
            return f"after a fallocate had made the size {size}, another mount's kernel believed {believed}"
    assert os.waitpid(loader, os.WNOHANG)[0] == 0, "a load failed"
    if slow > 5:
        return f"{slow} of 10 punches took a read lease"


def behind_a_late_copy(c, flags, length, is_made):
    put(c.b + "/source", b"c" * PAGE)
    source = os.open(c.a + "/source", os.O_RDONLY)
    os.pread(source, PAGE, 0)
    left = store_behind_a_late_erasure(c, lambda fd: os.copy_file_range(source, fd, length, 0, PAGE - length), is_made, flags)
    if any(it not in (b"WS", b"cS", b"cc") for it in left):
        return f"beside a copy, another mount synced a W and then an S was stored, and the mapping and the file had {left}"


@case("--servers", "1", bug="L30", promise="D39", busy=True)
def starved_copy_throws_a_later_store_away(c):
    return behind_a_late_copy(c, os.O_RDWR, PAGE, lambda data: True)


@case("--servers", "1", bug="L30", promise="D39", busy=True)
def starved_copy_throws_away_a_store_through_a_newer_descriptor(c):
    return behind_a_late_copy(c, os.O_WRONLY, 10, lambda data: b"c" in data)


@case("--servers", "1", bug="L11", promise="B4", busy=True)
def size_goes_ahead_of_a_chmod_that_is_starved_for_long(c):
    """A mapping that reaches as far as `fstat` has said gets SIGBUS if the size goes back."""
    core = crowded_core(96)
    put(c.b + "/f", b"o" * PAGE)
    ours, theirs = os.open(c.a + "/f", os.O_RDONLY), os.open(c.b + "/f", os.O_WRONLY | os.O_APPEND)
    late = starved_in(c, core, os.fchmod, ours, 0o664, seconds=26)
    os.write(theirs, b"n" * PAGE), os.fsync(theirs)
    assert os.fstat(ours).st_size == 2 * PAGE
    feed(late)
    end = time.time() + 0.5
    while time.time() < end:
        if (size := size_without_sync(ours)) < 2 * PAGE:
            return f"after fstat had shown {2 * PAGE} bytes, the kernel went back to {size}"


@case(bug="K63", promise="B10", busy=True, fails="sometimes")
def starved_close_holds_up_syncfs(c):
    put(c.a + "/f", b"o" * PAGE)
    core, pages, top = crowded_core(), mapped(c.a + "/f", PAGE), os.open(c.a, os.O_RDONLY)
    fd, pages[0] = os.open(c.a + "/f", os.O_RDWR), 1
    c.signal("mount-0", signal.SIGSTOP)
    late = child(lambda: (os.close(fd), time.sleep(10)))
    time.sleep(0.05), demote(late, core), c.signal("mount-0", signal.SIGCONT)
    (syncing := background(libc.syncfs, top)).join(3)
    is_waiting, _ = syncing.is_alive(), feed(late)
    if is_waiting:
        return "with no fault, syncfs waited for over 3 s for another process's close"


@case(bug="H34", promise="D15")
def zero_range_beside_a_fetch_and_another_mounts_truncate(c, last_page=3 * PAGE):
    """There is no fault. No truncate reaches the byte that is loaded."""
    put(c.b + "/f", bytes(last_page + PAGE))

    def load():
        pages = mapped(c.a + "/f", 1)
        while True:
            pages[0], time.sleep(0.001)

    def truncate():
        while True:
            os.truncate(c.b + "/f", last_page + random.randrange(1, PAGE))

    loader, truncator, fd, end = child(load), child(truncate), os.open(c.a + "/f", os.O_WRONLY), time.time() + 5
    while time.time() < end:
        if (took := timed(libc.fallocate, fd, ZERO_RANGE, ctypes.c_long(0), ctypes.c_long(1))) > 9:
            return f"a fallocate that zeroed one byte took {took:.0f} s"
        if os.WTERMSIG(os.waitpid(loader, os.WNOHANG)[1]) == signal.SIGBUS:
            return "a load from a mapping got SIGBUS, though the file never ended before its byte"
    assert os.waitpid(loader, os.WNOHANG)[0] == os.waitpid(truncator, os.WNOHANG)[0] == 0, "a load or a truncate failed"


@case(bug="H34", promise="D15")
def zero_range_in_the_last_page_beside_such_a_truncate(c):
    return zero_range_beside_a_fetch_and_another_mounts_truncate(c, last_page=0)
