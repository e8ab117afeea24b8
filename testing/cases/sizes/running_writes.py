"""Reads that Linux ends at its own size, while a write that lengthens the file has yet to return."""
import os, signal
from harness import background, case, get, put
from helpers.constants import PAGE
from helpers.files import WAYS, short_reads
from helpers.processes import wait_until

PROMISE = "N90"


@case(bug="W305")
def sendfile_finds_the_end_before_bytes_that_its_descriptor_has_given(c):
    """The write waits for B, which has the file open and is frozen."""
    put(c.a + "/log", b"x" * PAGE)
    writer, follower = os.open(c.a + "/log", os.O_WRONLY), os.open(c.a + "/log", os.O_RDWR)
    os.read(os.open(c.b + "/log", os.O_RDONLY), 1)
    os.pwrite(writer, b"x" * PAGE, PAGE), os.fsync(writer)
    c.signal("mount-1", signal.SIGSTOP)
    background(os.pwrite, writer, b"y" * 700, 2 * PAGE)
    assert wait_until(lambda: len(os.pread(follower, 3 * PAGE, 0)) > 2 * PAGE)
    verdict = short_reads(follower, 2 * PAGE, b"y" * 700, WAYS)
    c.signal("mount-1", signal.SIGCONT)
    return verdict or None


@case("--mounts", "3", "--read-lease", "8s", "--write-lease", "30s", bug="U7", fails="sometimes")
def sendfile_misses_bytes_that_another_mount_has_read(c):
    """The same, but a third mount reads."""
    put(c.a + "/log", b"x" * PAGE)
    writer, follower = os.open(c.a + "/log", os.O_WRONLY), os.open(c.a + "/log", os.O_RDWR)
    os.read(os.open(c.b + "/log", os.O_RDONLY), 1)
    os.pwrite(writer, b"x" * PAGE, PAGE), os.fsync(writer)
    c.signal("mount-1", signal.SIGSTOP)
    background(os.pwrite, writer, b"y" * 700, 2 * PAGE)
    assert wait_until(lambda: len(get(c.dir + "/mnt/2/log")) > 2 * PAGE)
    verdict = short_reads(follower, 2 * PAGE, b"y" * 700, {"sendfile": WAYS["sendfile"]})
    c.signal("mount-1", signal.SIGCONT)
    return verdict or None
