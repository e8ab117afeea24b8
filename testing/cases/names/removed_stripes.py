"""A striped directory that has been removed, and is still open."""
import os, time
from harness import case, put
from helpers.commands import must

PROMISE = "B4"


@case(bug="W3108")
def mtime_of_a_removed_striped_directory_goes_back(c):
    must(c, "volume", "create", "/show"), must(c, "stripe", "/show", "--names", "frames")
    os.mkdir(path := c.a + "/show/frames"), time.sleep(0.1), put(path + "/frame", b""), os.unlink(path + "/frame")
    before = os.fstat(fd := os.open(c.b + "/show/frames", os.O_RDONLY))
    os.rmdir(path), os.fchmod(fd, 0o700), os.fchown(fd, 7, 7)
    after = os.fstat(fd)
    if after.st_mtime_ns < before.st_mtime_ns or after.st_ctime_ns < before.st_ctime_ns:
        return f"its mtime went back by {(before.st_mtime_ns - after.st_mtime_ns) / 1e9:.1f} s"
    os.utime(fd, ns=(5, 5)), os.fchmod(fd, 0o750)
    assert os.fstat(fd).st_mtime_ns == 5
