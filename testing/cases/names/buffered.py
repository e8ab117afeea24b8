"""The names and attributes of new files, as a copy leaves them."""
import os
import signal

from harness import case
from helpers.constants import SHORT_LEASE

PROMISE = "N82"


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


@case(*SHORT_LEASE, bug="L202")
def fsync_of_the_directory_misses_mode_owner_and_times(c):
    mount, fd = c.pid("mount-0"), create(c)
    make_private(fd)
    os.fsync(os.open(c.a + "/d", os.O_RDONLY))
    return is_private_after_death(c, mount)


@case(*SHORT_LEASE, bug="L202")
def another_mounts_fsync_of_the_directory_misses_them(c):
    mount, fd = c.pid("mount-0"), create(c)
    make_private(fd)
    os.fsync(os.open(c.b + "/d", os.O_RDONLY))
    return is_private_after_death(c, mount)


@case(*SHORT_LEASE, bug="L202", promise="D8")
def chmod_of_a_closed_file_is_lost(c):
    mount, fd = c.pid("mount-0"), create(c)
    os.write(fd, bytes(100_000))
    os.close(fd)
    make_private(c.a + "/d/key")
    return is_private_after_death(c, mount)


@case(bug="L202", promise="D4")
def another_mount_misses_buffered_renames_or_unlinks(c):
    """The other mount looks at once."""
    for round in range(5):
        os.mkdir(ours := f"{c.a}/{round}")
        theirs, names = f"{c.b}/{round}", sorted(map(str, range(40)))
        for name in names:
            with open(draft := f"{ours}/.{name}", "w") as file:
                file.write(name)
            os.utime(draft, (7, 7)), os.chmod(draft, 0o600), os.rename(draft, f"{ours}/{name}")
        seen = [(it.name, it.stat().st_size, it.stat().st_mtime, it.stat().st_mode & 0o777) for it in os.scandir(theirs)]
        if sorted(seen) != [(name, len(name), 7, 0o600) for name in names]:
            return f"after its renames had returned, another mount saw {seen}"
        last = os.open(f"{theirs}/{names[-1]}", os.O_RDONLY)
        for name in names:
            os.unlink(f"{ours}/{name}")
        if (left := (os.fstat(last).st_nlink, os.read(last, 9), os.listdir(theirs))) != (0, names[-1].encode(), []):
            return f"after its unlinks had returned, another mount saw {left}"
        os.rmdir(theirs)
