"""Bytes that are in the kernel's pages though no request has said so."""
import ctypes, mmap, os, signal
from harness import background, case, error_of, get, libc, put
from helpers.constants import PAGE
from helpers.files import by_sendfile
from helpers.mounts import another_mount
from helpers.processes import forbid_call, is_stopped, wait_until, wait_until_held_up

PROMISE = "D9"

# So that nothing acts for a mount that is frozen for a moment.
LONG_LEASES = ("--servers", "1", "--read-lease", "8s", "--write-lease", "60s")


def freeze(c, name):
    c.signal(name, signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid(name)))


@case(bug="W308", promise="D39")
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


@case(*LONG_LEASES, bug="L204", kernel="6.18")
def writer_that_is_killed_before_its_request_is_read_takes_stores_along(c):
    """Its buffer is on B, so that it can be held up inside its call. It shares our descriptors, so its end closes none.
    Its mount runs in a sandbox which hides that a page is dirty."""
    CLONE, CLONE_FILES, CACHESTAT = 56, 0x400, 451
    c.a = another_mount(c, preexec_fn=lambda: forbid_call(CACHESTAT))
    put(c.a + "/f", b"o" * PAGE), put(c.b + "/buffer", b"w" * PAGE)
    fd, (wait, go) = os.open(c.a + "/f", os.O_RDWR), os.pipe()
    buffer = mmap.mmap(source := os.open(c.b + "/buffer", os.O_RDONLY), 10, access=mmap.ACCESS_READ)
    os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED)
    if not (writer := libc.syscall(CLONE, ctypes.c_long(CLONE_FILES | signal.SIGCHLD), None, None, None, None)):
        libc.prctl(1, signal.SIGKILL), os.read(wait, 1), error_of(os.pwrite, fd, buffer, 100), os._exit(0)
    (pages := mmap.mmap(fd, PAGE))[:5] = b"store"
    freeze(c, "mount-1")
    os.write(go, b"x"), wait_until_held_up(writer, lambda stack: "filemap_fault" in stack)
    freeze(c, "other"), c.signal("mount-1", signal.SIGCONT)
    wait_until_held_up(writer, lambda stack: "request" in stack and "fault" not in stack)
    os.kill(writer, signal.SIGKILL), os.waitpid(writer, 0), c.signal("other", signal.SIGCONT)
    by_sendfile(fd, 0, 5), os.fsync(fd)
    if (found := get(c.b + "/f")[:5]) != b"store" or pages[:5] != found:
        return f"fsync succeeded, and the file begins with {found}"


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


@case(*LONG_LEASES, bug="K11", promise="D39", kernel="6.18")
def write_from_a_mapping_of_its_own_first_page_finds_old_bytes(c):
    """It is held up at its second buffer, which is on B. Its first page is looked at and dropped meanwhile."""
    put(c.a + "/f", b"o" * 3 * PAGE), put(c.b + "/buffer", b"w" * PAGE)
    fd, appender = (os.open(c.a + "/f", os.O_RDWR | it) for it in (0, os.O_APPEND))
    pages = mmap.mmap(fd, PAGE)
    buffer = mmap.mmap(source := os.open(c.b + "/buffer", os.O_RDONLY), PAGE, access=mmap.ACCESS_READ)
    os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED), pages.madvise(mmap.MADV_RANDOM)
    freeze(c, "mount-1")
    write = background(os.pwritev, fd, [b"n" * PAGE, buffer, pages], 0)
    wait_until_held_up(write.native_id, lambda stack: "filemap_fault" in stack)
    shown = pages[:1]
    again = mmap.mmap(appender, PAGE, access=mmap.ACCESS_READ)
    c.signal("mount-1", signal.SIGCONT), write.join(), again.close()
    if (found := get(c.b + "/f")[::PAGE]) != b"nw" + shown:
        return f"a page showed {shown} during a write, which then copied from that page and left {found}"
