"""Another mount's chmod of a file that is being written."""
import os, time
from harness import case, child, error_of, put
from helpers.users import ARTIST, as_user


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
