"""Paths beside a file whose writer has fallen silent."""
import os, signal
from harness import background, case, child, put
from helpers.processes import wait_until_held_up


@case("--servers", "1", "--read-lease", "20s", "--write-lease", "200s", bug="H488", fails="sometimes")
def first_lookup_of_a_silent_writers_file_keeps_its_directory_locked(c):
    """The leases are long, so that the writer still has the right to buffer when it is frozen."""
    os.mkdir(c.a + "/shot"), put(c.a + "/shot/log", b"")
    os.write(fd := os.open(c.a + "/shot/log", os.O_WRONLY), b"x"), os.fstat(fd)
    os.stat(c.b + "/shot")
    c.signal("mount-0", signal.SIGSTOP)
    wait_until_held_up(child(os.stat, c.b + "/shot/log"), lambda stack: "fuse_lookup" in stack)
    # It changes nothing, so it need not wait for the frozen mount's read lease.
    (removal := background(os.waitpid, child(os.rmdir, c.b + "/shot/absent"), 0)).join(10)
    if removal.is_alive():
        return "a stat waited for a frozen writer, and an rmdir of another name in that directory had not returned after 10 s"
