"""Writes whose right place depends on what the mount sees of their caller."""
import ctypes, errno, itertools, os, random, signal, threading, time
from harness import background, case, child, error_of, get, libc, put
from helpers.constants import PAGE
from helpers.files import appends_beside_short_ones, appends_that_are_left, opened_on_a
from helpers.mounts import another_mount, behind_a_frozen_mount
from helpers.starving import crowded_core, feed, starved_in

PROMISE = "D34"


@case(bug="L12")
def append_on_a_new_mount_overwrites_synced_appends(c):
    assert (other := another_mount(c)), "the mount did not start"
    return appends_that_are_left(c, other, lambda fd, data: os.pwritev(fd, [data], 0, os.RWF_APPEND))


@case(bug="K43", promise="D19")
def truncate_gets_eintr(c):
    fd = opened_on_a(c, os.O_WRONLY)
    if behind_a_frozen_mount(c, lambda it: os.pwrite(it, b"B" * 100, 100), lambda: libc.ftruncate(fd, ctypes.c_long(100))) != 0:
        return "an ftruncate failed, with no signal"


@case(bug="L12")
def append_lands_in_a_hole(c):
    """A plain write at the same offset sends the same request."""
    fd = opened_on_a(c, os.O_WRONLY)
    error = behind_a_frozen_mount(c, lambda it: os.ftruncate(it, 1 << 20), lambda: error_of(os.pwritev, fd, [b"A" * 100], 0, os.RWF_APPEND))
    if not error and (at := get(c.b + "/f").index(b"A")) != 1 << 20:
        return f"an append landed at {at}, in a file that had been synced with {1 << 20} bytes"


@case(bug="L12", promise="D19")
def plain_write_gets_eintr(c):
    fd = opened_on_a(c, os.O_WRONLY)
    if behind_a_frozen_mount(c, lambda it: os.pwrite(it, b"B", 1000), lambda: libc.pwrite(fd, b"A" * 100, 100, ctypes.c_long(100))) != 100:
        return "a plain write failed, with no signal"


@case(bug="L12", promise="D35")
def writes_land_right_when_they_are_made_again(c):
    """Python makes a call again after `EINTR`. The other mount writes further on, or cuts the file."""
    ours, ahead, cut = b"A" * 100, lambda it: os.pwrite(it, b"B", 1000), lambda it: os.ftruncate(it, 50)
    for change, flags, wanted in [(ahead, os.RWF_APPEND, 1001), (cut, os.RWF_APPEND, 50), (cut, 0, 100)]:
        put(c.b + "/f", b"o" * 100)
        fd = os.open(c.a + "/f", os.O_WRONLY)
        error = behind_a_frozen_mount(c, change, lambda: error_of(os.pwritev, fd, [ours], 100, flags))
        if error or (at := get(c.b + "/f").find(ours)) != wanted:
            return f"a write with flags {flags} gave {error or at}, where it should have landed at {wanted}"
        os.close(fd)


@case("--store", "{small}/store", small="1G", bug="W11", promise="N91")
def long_append_on_a_new_mount_is_torn(c):
    return appends_beside_short_ones(c, another_mount(c), [b"a" * (8 << 20)])


@case("--store", "{small}/store", small="1G", bug="L12", promise="N91")
def long_append_overwrites_another(c):
    """The mount cannot see that the call is an append. A short count or an error would be honest."""
    other = another_mount(c)
    for name in (f"/log-{n}" for n in range(12)):
        put(other + name, b"")
        ours, theirs = os.open(other + name, os.O_WRONLY), os.open(c.b + name, os.O_WRONLY | os.O_APPEND)
        append = background(error_of, os.pwritev, ours, [b"a" * (30 << 20)], 0, os.RWF_APPEND)
        while append.is_alive() and os.fstat(theirs).st_size == 0:
            pass
        os.write(theirs, b"b"), os.fsync(theirs)
        append.join()
        if b"b" not in get(c.b + name):
            return "a byte that was appended and synced is gone: another mount's long append overwrote it"


@case("--mounts", "3", bug="L12")
def append_of_small_buffers_overwrites_another(c):
    """A reader's mount stands still, so that the other append lands between two pieces. A short count or an error would be honest."""
    for name, is_warm in [("/first", False), ("/second", True)]:
        put(c.b + name, b"")
        os.read(os.open(c.dir + "/mnt/2" + name, os.O_RDONLY), 1)
        ours, theirs = os.open(c.a + name, os.O_RDWR), os.open(c.b + name, os.O_WRONLY | os.O_APPEND)
        os.write(theirs, b"o"), os.write(ours if is_warm else theirs, b"o"), os.fsync(ours)
        size = os.fstat(ours).st_size
        c.signal("mount-2", signal.SIGSTOP)
        append = background(error_of, os.pwritev, ours, [b"a"] * 1024, 0, os.RWF_APPEND)
        while append.is_alive() and os.fstat(theirs).st_size == size:
            pass
        os.write(theirs, b"b"), os.fsync(theirs)
        c.signal("mount-2", signal.SIGCONT)
        append.join()
        if b"b" not in get(c.b + name):
            return "a byte that was appended and synced is gone: another mount's append of 1024 buffers overwrote it"


@case(bug="L12", promise="D35")
def writes_fail_though_they_take_turns(c):
    """Each begins where that mount's last one ended, as a later piece would. A few failures are excused, as for io_uring."""
    put(c.b + "/f", b"")
    ours, theirs, failed = os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_WRONLY), 0
    write = lambda fd, at: libc.pwrite(fd, b"x" * 1000, 1000, ctypes.c_long(at)) != 1000
    for at in range(0, 400_000, 2000):
        failed += write(ours, at) + write(theirs, at + 1000) + write(ours, at + 1000)
    if failed > 2:
        return f"{failed} of 600 writes failed, each of which began after another mount's had returned"


@case(bug="L12", promise="D35")
def write_of_a_first_stripe_fails(c):
    """Two mounts each write their own part of a new file at once, as the ranks of a parallel job do. A stall of the mount excuses a few failures."""
    both, counts = threading.Barrier(2), []

    def write(fd, at):
        both.wait(), time.sleep(random.random() * 0.002)
        counts.append(libc.pwrite(fd, b"%d" % (at > 0) * PAGE, PAGE, ctypes.c_long(at)))

    for n in range(60):
        put(c.b + (name := f"/{n}"), b"")
        for thread in [background(write, os.open(mount + name, os.O_WRONLY), at) for mount, at in ((c.a, 0), (c.b, PAGE))]:
            thread.join()
        if counts[-2:] == [PAGE] * 2 and get(c.b + name) != b"0" * PAGE + b"1" * PAGE:
            return "a stripe is not where it was written"
    if (failed := len(counts) - counts.count(PAGE)) > 3:
        return f"{failed} of 60 writes failed, with no fault and no signal"


@case("--servers", "1", bug="L12", busy=True)
def append_behind_a_starved_chmod_lands_in_a_hole(c):
    """The other mount stops waiting for ours, and then the chmod gives the kernel the old size."""
    put(c.b + "/f", b"o" * 100)
    core, ours, theirs = crowded_core(), os.open(c.a + "/f", os.O_WRONLY), os.open(c.b + "/f", os.O_WRONLY)
    late = starved_in(c, core, os.fchmod, ours, 0o664)
    os.ftruncate(theirs, PAGE), os.fsync(theirs)
    appending = background(error_of, os.pwritev, ours, [b"A" * 100], 0, os.RWF_APPEND)
    time.sleep(0.2), feed(late), appending.join()
    if (at := get(c.b + "/f").find(b"A")) not in (PAGE, -1):
        return f"an append landed at {at}, in a file that had been synced with {PAGE} bytes"


@case(bug="L12", promise="D35")
def writes_that_take_turns_fail_beside_a_chmod(c):
    def disturb(path, link):
        while True:
            os.chmod(path, 0o644), os.link(path, link), os.unlink(link)

    put(c.b + "/f", b"")
    ours, theirs, end = os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_WRONLY), time.time() + 5
    for n, mount in enumerate((c.a, c.a, c.b)):
        child(disturb, mount + "/f", f"{mount}/{n}")
    while time.time() < end:
        fd = random.choice((ours, theirs))
        if random.random() < 0.3:
            os.ftruncate(theirs, random.randrange(3) * 100)
        elif libc.pwrite(fd, b"x" * 100, 100, ctypes.c_long(random.randrange(3) * 100)) < 0:
            return f"a write that began after another mount's change had returned failed with {errno.errorcode[ctypes.get_errno()]}"


@case("--servers", "1", bug="W74", promise="D35")
def writer_fails_for_good_after_a_truncate(c):
    """As a log that is copied and cut. Each write begins where the last has ended, as the pieces of one call do."""
    for n in range(10):
        put(c.b + (name := f"/{n}"), b"")
        ours, theirs = (os.open(mount + name, os.O_WRONLY) for mount in (c.a, c.b))
        cutting = background(lambda: (time.sleep(0.02), os.ftruncate(theirs, 0)))
        while cutting.is_alive():
            libc.write(ours, b"A" * 512, 512)
        if all(libc.write(ours, b"A" * 512, 512) < 0 for _ in range(20)):
            return "after another mount's truncate had returned, a write failed twenty times in a row"


@case(bug="W11")
def writev_on_a_new_mount_is_torn(c):
    return appends_beside_short_ones(c, another_mount(c), [b"a"] * 1024)


@case("--store", "{small}/store", small="1G", bug="W11", promise="N91")
def long_appends_on_a_new_mount_keep_others_out(c):
    """One follows another without a pause. The other mount must get its turn all the same."""
    put(c.b + "/log", b"")
    other, size = another_mount(c), 2 << 20
    ours, theirs = (os.open(it + "/log", os.O_WRONLY | os.O_APPEND) for it in (other, c.b))
    counts = [os.write(ours, b"a" * size)]
    turns = background(lambda: [(os.write(theirs, b"b"), time.sleep(0.05)) for _ in range(3)])
    for _ in range(200):
        if not turns.is_alive():
            break
        counts.append(os.write(ours, b"a" * size))
    else:
        return "another mount could not append three bytes beside 200 long appends"
    between = itertools.accumulate(len(run) for run in get(c.b + "/log").split(b"b"))
    if not set(between) <= set(itertools.accumulate(counts)):
        return "another mount's bytes are inside an append"
    if set(counts) != {size}:
        return f"an append of {size} bytes ended after {min(counts)}"
