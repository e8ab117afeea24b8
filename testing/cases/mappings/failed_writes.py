"""Writes that fail, over a mapping's stores."""
import errno, mmap, os
from harness import case, error_of, get, put
from helpers.constants import PAGE

PROMISE = "D39"
SMALL_STORE = ("--store", "{small}/store")


def copy(call, scratch, pages, faults):
    """Has the kernel copy to or from a mapping, so that a page which cannot be had gives a short count and no SIGBUS."""
    try:
        count = call(scratch, [pages], 0)
    except OSError as error:
        assert error.errno == errno.EFAULT
        count = 0
    if count < len(pages):
        faults.append(call.__name__)
    return os.pread(scratch, count, 0)


def writes_over_stores_on_a_full_store(c, faults):
    """The first file has kept stores already. The others have none, but their mount buffers no more writes."""
    names, files = [f"/f{n}" for n in range(3)], []
    for name in names:
        put(c.a + name, b"o" * 16 * PAGE)
        fd = os.open(c.a + name, os.O_RDWR)
        files.append((name, fd, pages := mmap.mmap(fd, 16 * PAGE), bytearray(pages)))
    scratch = os.memfd_create("scratch")
    c.fill()
    files[0][2][:] = b"k" * 16 * PAGE
    assert error_of(files[0][2].flush) == "ENOSPC"
    for (name, fd, pages, expected), lengths in zip(files, [(100, 8 * PAGE), (8 * PAGE, 100), (100, 8 * PAGE)]):
        for length in lengths:
            os.pwrite(scratch, b"s" * 16 * PAGE, 0)
            stored = copy(os.preadv, scratch, pages, faults)
            expected[:len(stored)] = stored
            if not (error := error_of(os.pwrite, fd, b"w" * length, 0)):
                expected[:length] = b"w" * length
            if not expected.startswith(loaded := copy(os.pwritev, scratch, pages, faults)):
                return f"a write of {length} bytes to {name} gave {error}, and the mapping then began with {loaded[:1]}"
    c.free()
    for name, fd, pages, expected in files:
        os.fsync(fd)
        if get(c.b + name) != expected:
            return f"fsync succeeded, and {name} lacks stores or has a write that failed"
        os.pwrite(fd, b"again", 0)


@case(*SMALL_STORE, small="200M", bug="L204")
def failed_write_discards_stores(c):
    return writes_over_stores_on_a_full_store(c, [])


@case(*SMALL_STORE, small="200M", bug="H25", promise="D31", fails="sometimes")
def mapping_loses_its_pages_while_the_log_is_refused(c):
    assert not (verdict := writes_over_stores_on_a_full_store(c, faults := [])), verdict
    if faults:
        return f"{len(faults)} touches of a mapping would have got SIGBUS"
