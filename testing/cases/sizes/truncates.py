"""Reads beside a truncate, and ranges that are refused."""
import ctypes, mmap, os, signal, time
from harness import background, case, get, libc, put
from helpers.constants import PAGE
from helpers.files import address_of, mapped
from helpers.mounts import with_late_notices

PROMISE = "D35"
FALLOC_FL_ZERO_RANGE = 0x10


@case(bug="W21", promise="D45")
def refused_zero_range_has_zeroed_the_file(c):
    put(c.a + "/f", b"x" * 10000)
    fd = os.open(c.a + "/f", os.O_RDWR)
    for offset, length in [(0, (1 << 60) + 1), (5000, 1 << 62)]:
        assert libc.fallocate(fd, FALLOC_FL_ZERO_RANGE, ctypes.c_int64(offset), ctypes.c_int64(length)) != 0
        if (left := get(c.b + "/f").count(b"x")) != 10000:
            return f"fallocate failed, and {left} of 10000 bytes are left"


def zeros_beside_a_truncate(c, mounts, prepare=lambda: None, truncate=os.ftruncate):
    """The reader has found its page, and then waits for its buffer, which a frozen mount must fetch."""
    for mount in mounts:
        put(c.a + "/f", b"x" * PAGE), put(c.b + "/buffer", bytes(PAGE))
        reader, writer, counts = os.open(c.a + "/f", os.O_RDONLY), os.open(mount + "/f", os.O_WRONLY), []
        buffer, _ = mmap.mmap(os.open(c.b + "/buffer", os.O_RDONLY), PAGE, access=mmap.ACCESS_COPY), prepare()
        assert os.pread(reader, PAGE, 0) == b"x" * PAGE
        c.signal("mount-1", signal.SIGSTOP)
        reading = background(lambda: counts.append(os.preadv(reader, [buffer], 0)))
        time.sleep(1)
        truncate(writer, 100)
        c.signal("mount-1", signal.SIGCONT), reading.join()
        if zeros := buffer[:counts[0]].count(0):
            return f"a read beside a truncate gave {zeros} zeros, which the file has never had"
        buffer.close(), os.close(reader), os.close(writer)


@case("--mounts", "3", bug="K37")
def read_beside_a_truncate_gives_zeros(c):
    return zeros_beside_a_truncate(c, [c.a, c.dir + "/mnt/2"])


@case(bug="K37")
def read_beside_the_truncate_of_a_dirty_page_gives_zeros(c, **how):
    def store():
        (pages := mapped(c.a + "/f", PAGE))[0] = ord("x")
        return pages

    return zeros_beside_a_truncate(c, [c.a], store, **how)


@case(bug="K37")
def read_beside_a_truncate_whose_drop_is_late_gives_zeros(c):
    return read_beside_the_truncate_of_a_dirty_page_gives_zeros(c, truncate=lambda *it: with_late_notices(c, 1, os.ftruncate, *it))


@case("--read-lease", "20s", "--write-lease", "120s", bug="K37", promise="D40")
def truncate_of_a_dirty_page_leaves_a_slow_mount_behind(c, meanwhile=lambda: None):
    put(c.a + "/f", b"x" * PAGE)
    theirs = mmap.mmap(os.open(c.b + "/f", os.O_RDONLY), PAGE, access=mmap.ACCESS_READ)
    fd, pages = os.open(c.a + "/f", os.O_WRONLY), mapped(c.a + "/f", PAGE)
    pages[0] = ord("S")
    assert theirs[200] == ord("x")

    def truncate():
        other = background(lambda: (time.sleep(0.5), meanwhile()))
        os.ftruncate(fd, 100)
        return theirs[200], other.join()

    if with_late_notices(c, 2, truncate, mount="mount-1")[0] != 0:
        return "a truncate had returned, and a mapping on another mount showed what it had cut off"


@case("--read-lease", "20s", "--write-lease", "120s", "--mounts", "3", bug="K37", promise="D40")
def truncate_that_a_third_mount_waits_for_leaves_a_slow_mount_behind(c):
    def load():
        """By a call that lets this process's other threads run while it waits."""
        pages = mapped(c.dir + "/mnt/2/f", 100)
        ctypes.memmove(ctypes.create_string_buffer(1), address_of(pages), 1)

    return truncate_of_a_dirty_page_leaves_a_slow_mount_behind(c, load)
