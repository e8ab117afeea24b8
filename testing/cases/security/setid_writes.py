"""The bits that a write takes from its file."""
import os
from harness import case, child, put

PROMISE = "D44"


@case("--servers", "1", bug="W216")
def write_keeps_a_setuid_bit_that_another_mount_has_set(c):
    put(c.a + "/f", b"old")
    fd = os.open(c.a + "/f", os.O_WRONLY)
    os.chmod(c.b + "/f", 0o6777)
    for user, expected in [(0, 0o6777), (5000, 0o777)]:
        assert os.waitpid(child(lambda: (os.setgid(user), os.setuid(user), os.pwrite(fd, b"new", 0))), 0)[1] == 0
        if (mode := os.stat(c.b + "/f").st_mode & 0o7777) != expected:
            return f"after a write by user {user} the mode is {mode:o}"
        os.chmod(c.b + "/f", 0o777), os.fstat(fd), os.chmod(c.b + "/f", 0o6777)
