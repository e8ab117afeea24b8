"""Another mount's chmod of a file that is being written."""
import os, select, signal, time
from harness import case, child, error_of, get, put
from helpers.processes import wait_until
from helpers.users import ARTIST, as_user

PROMISE = "D44"


def modes_that_are_ignored(c, writers_mount):
    put(c.b + "/log", b"x")
    os.open(c.a + "/log", os.O_RDONLY)

    def write():
        fd = os.open(writers_mount + "/log", os.O_WRONLY | os.O_APPEND)
        while True:
            os.write(fd, b"a line\n")

    child(write)
    end = time.time() + 8
    while time.time() < end:
        for mode, expected in (0o600, "EACCES"), (0o666, None):
            os.chmod(c.b + "/log", mode)
            if (outcome := as_user(ARTIST, c.a, lambda: error_of(os.open, "log", os.O_RDONLY))()) != expected:
                return f"after a chmod to {mode:o} had returned, a stranger's open gave {outcome or 'a descriptor'}"


@case(bug="S620")
def chmod_is_ignored_beside_a_writer(c):
    return modes_that_are_ignored(c, c.a)


@case("--mounts", "3", bug="S620")
def chmod_is_ignored_beside_a_writer_on_a_third_mount(c):
    return modes_that_are_ignored(c, c.dir + "/mnt/2")


@case("--servers", "1", "--mounts", "3", bug="P683")
def chmod_before_a_slow_fallocate_gives_estale(c):
    put(c.a + "/log", b"x" * 100)
    fd, (ended, end) = os.open(c.a + "/log", os.O_RDWR), os.pipe()
    os.chmod(c.b + "/log", 0o600)
    # The fallocate has to wait for this reader's lease.
    get(c.dir + "/mnt/2/log"), c.signal("mount-2", signal.SIGSTOP)
    pid = child(lambda: os.write(end, str(error_of(os.posix_fallocate, fd, 0, 9999)).encode()))
    wait_until(lambda: select.select([ended], [], [], 0.1)[0] or get(f"/proc/{pid}/wchan") == b"request_wait_answer")
    outcomes = error_of(os.fstat, fd), as_user(ARTIST, c.a, lambda: error_of(os.open, "log", os.O_RDONLY))()
    c.signal("mount-2", signal.SIGCONT)
    assert os.read(ended, 100) == b"None"
    if outcomes != (None, "EACCES"):
        return f"fstat and a stranger's open gave {outcomes}"
