"""A call that is refused has changed nothing, and a quota refuses what would add."""
import ctypes, errno, mmap, os, time
from harness import background, case, error_of, get, libc, put
from helpers.constants import IN_MEMORY, SHORT_LEASE
from helpers.processes import wait_until
from helpers.stores import refuse_log

PROMISE = "D31"
MIB = 1 << 20


def zero_range(fd, offset, length):
    ZERO_RANGE = 0x10
    if libc.fallocate(fd, ZERO_RANGE, ctypes.c_long(offset), ctypes.c_long(length)):
        return errno.errorcode[ctypes.get_errno()]


@case("--servers", "1", bug="L307", promise="D28")
def zero_range_that_fails_erases_synced_bytes(c):
    """The volume is over its quota, and the range reaches past the file's end."""
    assert c.baton("volume", "create", "/show") == 0
    put(c.a + "/show/cache", b"x" * MIB), put(c.a + "/show/other", b"y" * 8 * MIB)
    assert c.baton("volume", "set", "/show", "--quota", "2MiB") == 0
    assert wait_until(lambda: error_of(put, c.a + "/show/more", b"z" * MIB) == "EDQUOT")
    error = zero_range(os.open(c.a + "/show/cache", os.O_WRONLY), 100, 2 * MIB)
    if (left := get(c.b + "/show/cache")) != (b"x" * MIB if error else b"x" * 100 + bytes(2 * MIB)):
        return f"fallocate gave {error}, and left {left.count(b'x')} old bytes in a file of {len(left)}"


@case(*IN_MEMORY, "--servers", "1", "--read-lease", "4s", small="256M", bug="U16", twin=True)
def change_that_fails_as_the_log_is_refused_is_made_later(c):
    """The server accepts the early changes before it knows of the refusal. It knows that it has not made the late ones."""
    def changes(top):
        return {
            "mkdir": (lambda: os.mkdir(top + "/1/new"), lambda: os.path.exists(top + "/1/new")),
            "unlink": (lambda: os.unlink(top + "/2/f"), lambda: not os.path.exists(top + "/2/f")),
            "rename": (lambda: os.rename(top + "/3/f", top + "/3/g"), lambda: os.path.exists(top + "/3/g")),
            "truncate": (lambda: os.truncate(top + "/4/f", 0), lambda: get(top + "/4/f") == b""),
        }

    def start(when):
        return [background(lambda name, call: errors.update({(when, name): error_of(call)}), name, call) for name, (call, _) in changes(f"{c.a}/{when}").items()]

    for folder in (f"{c.b}/{when}/{n}" for when in ("early", "late") for n in range(1, 5)):
        os.makedirs(folder), put(folder + "/f", b"x")
    errors = {}
    mend = refuse_log(c, 0)
    calls = start("early")
    assert wait_until(lambda: c.times_logged("server-0", "refuse")), "the server has not noticed"
    time.sleep(4)
    for call in start("late"):
        call.join(20)
    assert [errors.get(("late", it)) for it in changes("")] == ["EIO"] * 4, f"the late changes have not all failed: {errors}"
    mend()
    assert wait_until(lambda: not error_of(put, c.b + "/after", b"x"))
    for call in calls:
        call.join()
    for (when, name), error in errors.items():
        if (is_made := changes(f"{c.b}/{when}")[name][1]()) == bool(error):
            return f"the {when} {name} gave {error}, and {'was' if is_made else 'was not'} made"


@case(*IN_MEMORY, small="200M", bug="U16", promise="D28")
def synchronous_write_that_fails_is_made_later(c):
    """Each file is as good as new, so that its mount has the right to buffer when the store fills up."""
    old, new = b"o" * MIB, b"n" * MIB
    for name, flags, write in [
        ("an overwrite", os.O_WRONLY | os.O_SYNC, lambda: os.pwrite(fd, new, 0)),
        ("an overwrite with O_RDWR", os.O_RDWR | os.O_DSYNC, lambda: os.pwrite(fd, new, 0)),
        ("a write at the end", os.O_RDWR, lambda: os.pwritev(fd, [new], MIB, os.RWF_DSYNC)),
    ]:
        os.write(fd := os.open(f"{c.a}/{name}", flags | os.O_CREAT), old), os.fsync(fd)
        c.fill()
        assert (error := error_of(write)) == "ENOSPC", f"{name} gave {error}"
        c.free(), os.fsync(fd)
        if get(f"{c.b}/{name}") != old or get(f"{c.a}/{name}") != old:
            return f"{name} failed, and was made once the store had room"


@case(*IN_MEMORY, small="200M", bug="U16", promise="D28", kernel="6.18")
def synchronous_write_that_fails_beside_a_reader_is_made_later(c):
    os.write(fd := os.open(c.a + "/f", os.O_RDWR | os.O_CREAT | os.O_SYNC), b"o" * MIB)
    os.open(c.a + "/f", os.O_RDONLY)
    c.fill()
    error = error_of(os.pwrite, fd, b"n" * MIB, 0)
    c.free(), error_of(os.fsync, fd)
    if error and get(c.b + "/f") != b"o" * MIB:
        return f"a write gave {error}, and was made once the store had room"


@case("--servers", "1", bug="L204", promise="D39")
def synchronous_write_that_fails_discards_stores(c):
    assert c.baton("volume", "create", "/show", "--quota", "64KiB") == 0
    os.ftruncate(fd := os.open(c.a + "/show/f", os.O_RDWR | os.O_CREAT | os.O_SYNC), MIB)
    (pages := mmap.mmap(fd, MIB))[:5] = b"store"
    assert error_of(os.pwrite, fd, b"n" * MIB, 0) == "EDQUOT"
    os.fsync(fd)
    if {pages[:6], get(c.b + "/show/f")[:6]} != {b"store\0"}:
        return f"after a write that failed, the mapping begins with {pages[:6]}, or the file with something else"


@case(*IN_MEMORY, small="1G", bug="P301", promise="N29")
def writes_into_a_hole_pass_the_quota_without_bound(c):
    assert c.baton("volume", "create", "/show", "--quota", "5MiB") == 0
    os.ftruncate(fd := os.open(c.a + "/show/cache", os.O_RDWR | os.O_CREAT), 100 * MIB)
    errors = [error_of(os.pwrite, fd, b"x" * MIB, n * MIB) for n in range(100)]
    os.fsync(fd)
    if (stored := get(c.b + "/show/cache").count(b"x")) > 8 * MIB or stored != errors.count(None) * MIB:
        return f"{errors.count(None)} writes of 1 MiB succeeded under a quota of 5 MiB, and {stored} bytes are stored"
    assert os.pwrite(fd, b"y" * MIB, MIB) == os.write(fd, b"y" * MIB) == MIB, "an overwrite was short"
    assert c.baton("volume", "set", "/show", "--quota", "1GiB") == 0
    assert wait_until(lambda: not error_of(os.pwrite, fd, b"x" * MIB, 99 * MIB)), "a write fails though there is room"


@case(*SHORT_LEASE, bug="P460", promise="D26")
def synchronous_rewrite_never_mends_an_incomplete_file(c):
    put(c.a + "/f", b"a" * 100)
    os.write(fd := os.open(c.a + "/f", os.O_WRONLY), b"b" * 100)
    c.expire(), error_of(os.close, fd)
    if error := error_of(os.write, os.open(c.a + "/f", os.O_WRONLY | os.O_SYNC), b"c" * 100):
        return f"a rewrite of all lost bytes gave {error}"
    assert get(c.b + "/f") == b"c" * 100
