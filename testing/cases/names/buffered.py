"""What a sync stores of the names and attributes that a mount buffers."""
import os
import signal

from harness import case
from helpers.constants import SHORT_LEASE

BUFFERING = ("--witnesses", "on", "--mount-options", "buffer_names", *SHORT_LEASE)


def create(c):
    os.mkdir(c.a + "/d")
    return os.open(c.a + "/d/key", os.O_WRONLY | os.O_CREAT, 0o644)


def make_private(file):
    os.chmod(file, 0o600)
    os.chown(file, 5001, 5001)
    os.utime(file, (7, 7))


def is_private_after_death(c, mount):
    os.kill(mount, signal.SIGKILL)
    info = os.stat(c.b + "/d/key")
    if (left := (info.st_mode & 0o777, info.st_uid, info.st_mtime)) != (0o600, 5001, 7):
        return f"after the mount's death, the mode, owner and mtime are {left}"


@case(*BUFFERING, bug="L202")
def fsync_of_the_directory_misses_mode_owner_and_times(c):
    mount, fd = c.pid("mount-0"), create(c)
    make_private(fd)
    os.fsync(os.open(c.a + "/d", os.O_RDONLY))
    return is_private_after_death(c, mount)


@case(*BUFFERING, bug="L202")
def another_mounts_fsync_of_the_directory_misses_them(c):
    mount, fd = c.pid("mount-0"), create(c)
    make_private(fd)
    os.fsync(os.open(c.b + "/d", os.O_RDONLY))
    return is_private_after_death(c, mount)


@case(*BUFFERING, bug="L202")
def chmod_of_a_closed_file_is_lost(c):
    mount, fd = c.pid("mount-0"), create(c)
    os.write(fd, bytes(100_000))
    os.close(fd)
    make_private(c.a + "/d/key")
    return is_private_after_death(c, mount)
