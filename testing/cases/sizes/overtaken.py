"""Calls that lengthen a file, and that another mount's truncate overtakes before they return."""
import os, signal
from harness import background, case, error_of, put
from helpers.constants import PAGE
from helpers.files import copy_by_sendfile


def overtaken(c, name, flags, lengthen, short=0):
    """A third mount's pause keeps A's answer back. Meanwhile B truncates, and A reads."""
    put(c.a + name, b"x" * 3 * PAGE)
    ours, theirs = os.open(c.a + name, os.O_WRONLY | flags), os.open(c.b + name, os.O_WRONLY)
    reader, _ = (os.open(it + name, os.O_RDONLY) for it in (c.a, c.dir + "/mnt/2"))
    os.pwrite(ours, b"x" * PAGE, 3 * PAGE), os.pwrite(ours, b"x" * (PAGE - short), 4 * PAGE), os.pread(reader, 5 * PAGE, 0)
    c.signal("mount-2", signal.SIGSTOP)
    calls, errors = [], []
    for call in (lambda: lengthen(ours), lambda: os.ftruncate(theirs, 10), lambda: errors.append(error_of(os.pread, reader, 16 * PAGE, 0))):
        calls.append(background(call)), calls[-1].join(0.2)
    c.signal("mount-2", signal.SIGCONT)
    [it.join() for it in calls], os.fsync(ours), os.fsync(theirs)
    if (sent := len(copy_by_sendfile(reader))) != (size := os.fstat(theirs).st_size):
        return f"after both had synced, sendfile gave {sent} bytes of a file of {size}"
    if errors != [None]:
        return f"the read gave {errors}"


@case("--mounts", "3", bug="W420")
def sendfile_gives_zeros_after_a_truncate_has_overtaken_a_write(c):
    write = lambda fd: os.pwrite(fd, b"a" * 100, 5 * PAGE)
    return overtaken(c, "/appended", os.O_APPEND, write) or overtaken(c, "/written", 0, write)


@case("--mounts", "3", bug="H422")
def read_fails_after_a_truncate_has_overtaken_an_fallocate(c):
    return overtaken(c, "/f", 0, lambda fd: os.posix_fallocate(fd, 5 * PAGE - 480, 5000), 480)
