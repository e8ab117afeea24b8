"""A file gains exactly the bytes that a write has returned, once, and where the call meant them."""
import ctypes, mmap, os, resource, signal, struct, time
from harness import background, case, child, error_of, get, libc, put, threads_of
from helpers.constants import IN_MEMORY, PAGE
from helpers.files import address_of, cached_pages
from helpers.mounts import behind_a_frozen_mount, with_late_notices
from helpers.processes import has_ended, wait_until, wait_until_held_up
from helpers.rings import RWF_NOAPPEND, ring_write

PROMISE = "N91"
MIB, SYS_WRITE = 1 << 20, 1


@case(*IN_MEMORY, small="1G", bug="W301")
def append_of_a_changing_buffer_is_made_twice(c):
    """Another process keeps a counter in the buffer's last bytes."""
    picture = mmap.mmap(-1, 3 * MIB)

    def count():
        for n in range(1 << 60):
            struct.pack_into("Q", picture, len(picture) - 8, n)

    child(count)
    assert wait_until(lambda: any(picture[-8:]))
    for name, flags, append in [
        ("write", os.O_APPEND, lambda: os.write(fd, picture)),
        ("pwritev2", 0, lambda: os.pwritev(fd, [memoryview(picture)[-8:]] * 300, 0, os.RWF_APPEND)),
    ]:
        fd = os.open(f"{c.a}/{name}", os.O_WRONLY | os.O_CREAT | flags)
        written = sum(append() for _ in range(10))
        os.fsync(fd)
        if (size := os.stat(f"{c.b}/{name}").st_size) != written:
            return f"ten appends by {name} returned {written} bytes in all, but the file has {size}"


def write_alike(fd, buffer):
    """Every register is set, so that two such calls look the same in `/proc`."""
    return libc.syscall(SYS_WRITE, *map(ctypes.c_long, (fd, address_of(buffer), len(buffer), 0, 0, 0)))


def appends_of_which_one_loses_its_buffer(c, name, *later):
    """The first one's second half is protected while its first piece waits for the server. Returns their counts, and the file."""
    put(c.b + name, b"")
    fd, buffer, counts = os.open(c.a + name, os.O_WRONLY | os.O_APPEND), mmap.mmap(-1, 4 * MIB), []
    c.signal("server-0", signal.SIGSTOP)
    append = background(lambda: counts.extend(it(fd, buffer) for it in (write_alike, *later)))
    # The buffer has no pages until it is read, and only the mount reads ahead of the first piece.
    wait_until(lambda: cached_pages(buffer) == len(buffer) // PAGE)
    assert libc.mprotect(ctypes.c_void_p(address_of(buffer) + 2 * MIB), ctypes.c_size_t(PAGE), 0) == 0
    c.signal("server-0", signal.SIGCONT)
    append.join(), os.fsync(fd)
    return counts, get(c.b + name)


@case("--servers", "1", bug="W301")
def append_whose_buffer_goes_away_adds_less_than_it_returns(c):
    """docs/limits.md lets the file gain more of the buffer than that."""
    [count], log = appends_of_which_one_loses_its_buffer(c, "/log")
    if not 2 * MIB == count <= len(log) <= 4 * MIB or any(log):
        return f"an append returned {count}, and added {len(log)} bytes, or wrong ones"


@case("--servers", "1", bug="L2140", promise="B16")
def append_after_one_whose_buffer_went_away_is_lost(c):
    """It must come before the mount has learnt that the first has ended, so the mount's threads for that are held."""

    def again(fd, buffer):
        buffer[:4] = b"next"
        return write_alike(fd, buffer)

    for n, (append, added) in enumerate([(lambda fd, _: os.write(fd, b"next"), b"next")] * 10 + [(again, b"next".ljust(2 * MIB, b"\0"))] * 3):
        counts, log = with_late_notices(c, 2, appends_of_which_one_loses_its_buffer, c, f"/{n}", append)
        if log.lstrip(b"\0") != added:
            return f"two appends returned {counts} and were synced, and left {len(log)} bytes that end in {log[-4:]}"


@case("--servers", "1", bug="W4445")
def append_returns_less_than_it_adds_once_the_mount_has_no_descriptor_left(c):
    put(c.b + "/log", b"")
    fd, buffer, counts = os.open(c.a + "/log", os.O_WRONLY | os.O_APPEND), mmap.mmap(-1, 4 * MIB), []
    c.signal("server-0", signal.SIGSTOP)
    append = background(lambda: counts.append(write_alike(fd, buffer)))
    wait_until(lambda: cached_pages(buffer) == len(buffer) // PAGE)
    limits = resource.prlimit(c.pid("mount-0"), resource.RLIMIT_NOFILE)
    resource.prlimit(c.pid("mount-0"), resource.RLIMIT_NOFILE, (3, limits[1]))
    c.signal("server-0", signal.SIGCONT)
    append.join(10), resource.prlimit(c.pid("mount-0"), resource.RLIMIT_NOFILE, limits)
    append.join(), os.fsync(fd)
    if (size := os.stat(c.b + "/log").st_size) != max(counts[0], 0):
        return f"an append returned {counts[0]}, and added {size} bytes"


@case("--servers", "1", bug="W4446", fails="sometimes")
def rest_of_an_append_whose_buffer_went_away_is_added_twice(c):
    """It passes if the mount was too slow to read the whole buffer first."""

    def the_rest(fd, buffer):
        assert libc.mprotect(ctypes.c_void_p(address_of(buffer) + 2 * MIB), ctypes.c_size_t(PAGE), mmap.PROT_READ) == 0
        return os.write(fd, memoryview(buffer)[2 * MIB:])

    counts, log = appends_of_which_one_loses_its_buffer(c, "/log", the_rest)
    if len(log) != sum(counts):
        return f"two appends returned {counts}, and added {len(log)} bytes"


def appends_until_one_fails(c, name, error, make_room=lambda: None, buffers=(b"a" * 7 * MIB,)):
    fd, counts = os.open(c.a + name, os.O_WRONLY | os.O_CREAT | os.O_APPEND), []
    os.open(c.b + name, os.O_RDONLY)  # So that they are not buffered.
    while not (found := error_of(lambda: counts.append(os.writev(fd, buffers)))):
        assert len(counts) < 100, "no append failed"
    assert found == error, found
    make_room(), os.fsync(fd)
    if (size := os.stat(c.b + name).st_size) != sum(counts):
        return f"appends returned {sum(counts)} bytes and then {error}, but the file has {size}"


@case(bug="W302")
def append_that_meets_the_quota_leaves_a_part(c):
    assert c.baton("volume", "create", "/show", "--quota", "10MiB") == 0
    return appends_until_one_fails(c, "/show/frames", "EDQUOT")


@case(bug="W302")
def append_that_meets_the_quota_within_a_piece_returns_too_much(c):
    assert c.baton("volume", "create", "/show", "--quota", "10MiB") == 0
    return appends_until_one_fails(c, "/show/frames", "EDQUOT", buffers=[b"a" * 7001] * 1000)


@case(*IN_MEMORY, small="200M", bug="W302")
def append_that_fills_the_store_leaves_a_part(c):
    put(c.small + "/filler", bytes(100 * MIB))
    return appends_until_one_fails(c, "/frames", "ENOSPC", c.free)


@case("--mounts", "3", *IN_MEMORY, small="1G", bug="W11")
def append_of_several_pieces_is_short_while_a_reader_stands_still(c):
    """Its first piece waits out the reader's lease, and meanwhile another mount wants to append."""
    put(c.b + "/log", b"o")
    os.read(os.open(c.dir + "/mnt/2/log", os.O_RDONLY), 1)
    ours, theirs = (os.open(it + "/log", os.O_WRONLY | os.O_APPEND) for it in (c.a, c.b))
    data, counts = b"a" * 8 * MIB, []
    os.write(ours, b"o"), c.signal("mount-2", signal.SIGSTOP)
    append = background(lambda: counts.append(os.write(ours, data)))
    time.sleep(0.3), os.write(theirs, b"b"), append.join(), c.signal("mount-2", signal.SIGCONT)
    if counts != [len(data)] or get(c.b + "/log") not in (b"oo" + data + b"b", b"oob" + data):
        return f"an append of {len(data)} bytes returned {counts}, or is not whole"


@case(bug="W4")
def offset_after_a_long_append_that_began_before_its_mount_had_heard(c):
    put(c.b + "/f", b"")
    fd, data = os.open(c.a + "/f", os.O_WRONLY | os.O_APPEND), os.urandom(3 * MIB)
    count = behind_a_frozen_mount(c, lambda it: os.write(it, b"B" * 100), lambda: os.write(fd, data))
    if (count, offset := os.lseek(fd, 0, os.SEEK_CUR)) != (len(data), 100 + len(data)) or get(c.b + "/f") != b"B" * 100 + data:
        return f"an append after 100 bytes returned {count} and left the offset at {offset}, or landed elsewhere"


@case(bug="W309", promise="N92")
def noappend_by_io_uring_is_appended_on_a_lone_mount(c):
    """It begins where the last append by the same worker has ended. Before Linux 6.9 there is no such flag."""
    assert libc.syscall(425, 1, ctypes.create_string_buffer(120)) >= 0  # A thread keeps its workers while it has any ring.
    for n, mount in enumerate((c.a, c.b)):
        fd = os.open(f"{c.a}/{n}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        assert ring_write(fd, [b"a" * 512], 0) == 512
        os.write(os.open(f"{mount}/{n}", os.O_WRONLY | os.O_APPEND), b"b" * 512), os.fsync(fd), time.sleep(1)
        if ring_write(fd, [b"c" * 512], 512, RWF_NOAPPEND) == 512 and (records := get(f"{c.b}/{n}")[::512]) != b"ac":
            return f"the second of two records was rewritten in place, but the file has the records {records}"


@case(bug="W310")
def offset_after_an_append_is_wrong_once_the_main_thread_has_ended(c):
    """This needs Linux 6.9."""
    EXIT_THREAD = 60
    put(c.b + "/f", b"")
    fd, (wait, go) = os.open(c.a + "/f", os.O_WRONLY | os.O_APPEND), os.pipe()
    program = child(lambda: (background(lambda: (os.read(wait, 1), os.write(fd, b"A" * 100), os._exit(0))), libc.syscall(EXIT_THREAD, 0)))
    assert wait_until(lambda: has_ended(program))
    (worker,) = set(threads_of(program)) - {program}
    c.signal("mount-0", signal.SIGSTOP)
    put(c.b + "/f", b"B" * 100)
    os.write(go, b"x"), wait_until_held_up(worker, lambda stack: "fuse" in stack)
    c.signal("mount-0", signal.SIGCONT), os.waitpid(program, 0)
    if (offset := os.lseek(fd, 0, os.SEEK_CUR)) != 200:
        return f"an append that ended at 200 left the offset at {offset}"


@case(bug="L12", promise="N92", fails="always")
def noappend_by_io_uring_at_the_old_end_is_appended(c):
    """Its request is that of a plain append which has raced with B's."""
    put(c.b + "/f", b"o" * 100)
    fd = os.open(c.a + "/f", os.O_WRONLY | os.O_APPEND)
    count = behind_a_frozen_mount(c, lambda it: os.pwrite(it, b"B" * 100, 100), lambda: ring_write(fd, [b"A" * 100], 100, RWF_NOAPPEND))
    if count > 0 and (at := get(c.b + "/f").find(b"A")) != 100:
        return f"a write at offset 100 landed at {at}"
