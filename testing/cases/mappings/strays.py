"""Bytes that are in the kernel's pages though no request has said so."""
import ctypes, mmap, os, signal
from harness import background, case, child, error_of, get, libc, put
from helpers.constants import PAGE
from helpers.files import by_sendfile
from helpers.processes import is_stopped, wait_until, wait_until_held_up
from helpers.rings import RING_PAGES

# So that nothing acts for a mount that is frozen for a moment.
LONG_LEASES = ("--servers", "1", "--read-lease", "8s", "--write-lease", "60s")


def freeze(c, name):
    c.signal(name, signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid(name)))


@case(bug="W308")
def stores_beyond_the_end_fill_a_hole(c):
    """A program uses the rest of its last page as scratch space, and then writes further on."""
    for offset in (2000, 9000):
        put(f"{c.a}/{offset}", b"x" * PAGE)
        pages = mmap.mmap(fd := os.open(f"{c.a}/{offset}", os.O_RDWR), PAGE)
        os.ftruncate(fd, 100)
        pages[:1100] = b"s" * 1100
        os.pwrite(fd, b"y", offset), os.fsync(fd)
        if (found := get(f"{c.b}/{offset}")) != b"s" * 100 + bytes(offset - 100) + b"y":
            return f"a file of 100 bytes was written at {offset}, and has {found.count(b's')} stored bytes among {len(found)}"


@case(*RING_PAGES, bug="W308")
def stores_beyond_the_end_fill_the_hole_before_a_write_through_the_page_cache(c):
    return stores_beyond_the_end_fill_a_hole(c)


@case(*LONG_LEASES, bug="L204", kernel="6.18")
def writer_that_is_killed_before_its_request_is_read_takes_stores_along(c):
    """Its buffer is on B, so that it can be held up after its announcement. It shares our descriptors, so its end closes none."""
    CLONE, CLONE_FILES = 56, 0x400
    put(c.a + "/f", b"o" * PAGE), put(c.b + "/buffer", b"w" * PAGE)
    fd, (wait, go) = os.open(c.a + "/f", os.O_RDWR), os.pipe()
    buffer = mmap.mmap(source := os.open(c.b + "/buffer", os.O_RDONLY), 10, access=mmap.ACCESS_READ)
    os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED)
    if not (writer := libc.syscall(CLONE, ctypes.c_long(CLONE_FILES | signal.SIGCHLD), None, None, None, None)):
        libc.prctl(1, signal.SIGKILL), os.read(wait, 1), error_of(os.pwrite, fd, buffer, 100), os._exit(0)
    (pages := mmap.mmap(fd, PAGE))[:5] = b"store"
    freeze(c, "mount-1")
    os.write(go, b"x"), wait_until_held_up(writer, lambda stack: "filemap_fault" in stack)
    freeze(c, "mount-0"), c.signal("mount-1", signal.SIGCONT)
    wait_until_held_up(writer, lambda stack: "request" in stack and "fault" not in stack)
    os.kill(writer, signal.SIGKILL), os.waitpid(writer, 0), c.signal("mount-0", signal.SIGCONT)
    assert wait_until(lambda: not error_of(by_sendfile, fd, 0, 5)), "the page cannot be read"
    os.fsync(fd)
    if (found := get(c.b + "/f")[:5]) != b"store" or pages[:5] != found:
        return f"fsync succeeded, and the file begins with {found}"


@case("--servers", "1", bug="K10", kernel="6.1")
def o_direct_maps_a_page_that_another_has_read_and_is_not_told(c):
    put(c.a + "/f", b"o" * PAGE)
    fd, reader = os.open(c.a + "/f", os.O_RDWR | os.O_DIRECT), os.open(c.a + "/f", os.O_RDONLY)

    def store():
        os.pread(reader, 1, 0)
        (pages := mmap.mmap(fd, PAGE)).write(b"s"), pages.flush()

    if os.waitpid(child(store), 0)[1] == 0:
        return "msync vouched for a store into a mapping that this kernel can lose"


@case("--servers", "1", bug="P423", kernel="6.1")
def read_gives_enodev_beside_an_untouched_mapping(c):
    put(c.b + "/f", b"o" * 3 * PAGE)
    with mmap.mmap(os.open(c.a + "/f", os.O_RDWR | os.O_DIRECT), PAGE):
        if error := error_of(get, c.a + "/f"):
            return f"a plain read through another descriptor gave {error}"


@case(*LONG_LEASES, bug="L14", fails="always")
def read_from_another_mount_into_a_mapping_is_lost(c):
    """B stands for any file system that fills a pinned buffer later. Meanwhile the file is mapped once more, at which Linux drops its pages."""
    put(c.a + "/f", b"o" * PAGE), put(c.b + "/source", b"n" * PAGE)
    fd, source, counts = os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/source", os.O_RDWR), []
    pages = mmap.mmap(fd, PAGE)
    pages[0] = ord("o")
    os.pread(source, 1, 0)  # So that the next does not wait at the gate.
    freeze(c, "mount-1")
    read = background(lambda: counts.append(os.preadv(source, [pages], 0)))
    wait_until_held_up(read.native_id, lambda stack: "request" in stack and "fuse_direct_io" in stack and "fault" not in stack)
    mmap.mmap(fd, PAGE)
    c.signal("mount-1", signal.SIGCONT), read.join()
    if counts == [PAGE] and not error_of(pages.flush) and get(c.b + "/f") != b"n" * PAGE:
        return "a read into a mapping and msync both succeeded, and the file lacks those bytes"


@case(*LONG_LEASES, *RING_PAGES, bug="K11", fails="always")
def write_from_a_mapping_of_its_own_first_page_finds_old_bytes(c):
    """It has filled that page, and is held up at its second buffer, which is on B. The page is dropped meanwhile."""
    put(c.a + "/f", b"o" * 3 * PAGE), put(c.b + "/buffer", b"w" * PAGE)
    fd, appender = (os.open(c.a + "/f", os.O_RDWR | it) for it in (0, os.O_APPEND))
    pages = mmap.mmap(fd, PAGE)
    buffer = mmap.mmap(source := os.open(c.b + "/buffer", os.O_RDONLY), PAGE, access=mmap.ACCESS_READ)
    os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED), pages.madvise(mmap.MADV_RANDOM)
    freeze(c, "mount-1")
    write = background(os.pwritev, fd, [b"n" * PAGE, buffer, pages], 0)
    wait_until_held_up(write.native_id, lambda stack: "filemap_fault" in stack)
    assert pages[:1] == b"n"
    again = mmap.mmap(appender, PAGE, access=mmap.ACCESS_READ)
    c.signal("mount-1", signal.SIGCONT), write.join(), again.close()
    if get(c.b + "/f")[::PAGE] != b"nwn":
        return "a page showed the bytes of a running write, and then that write found the old ones there"
