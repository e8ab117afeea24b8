"""Linux keeps each ACL that it is told without any timeout, and `getxattr` asks nothing first."""
import mmap, os, signal, struct, time
from harness import case, error_of, put
from helpers.links import frozen
from helpers.stores import within
from helpers.users import ARTIST, OTHER, as_user

PROMISE = "D7"
ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"


def give(fd, user, name=ACCESS):
    entries = [(1, 7, -1), (2, 7, user), (4, 5, -1), (16, 7, -1), (32, 0, -1)]
    os.setxattr(fd, name, struct.pack("I", 2) + b"".join(struct.pack("HHi", *it) for it in entries))
    os.fsync(fd)


def user_of(file, name=ACCESS):
    return struct.unpack_from("i", os.getxattr(file, name), 16)[0]


@case(bug="W303", promise="D4")
def old_acl_is_shown_after_another_mounts_fsync(c):
    """B is writing the file, so A has no lease on what it reads of it."""
    writer = os.open(c.b + "/f", os.O_WRONLY | os.O_CREAT)
    os.write(writer, b"x"), os.fsync(writer)
    reader = os.open(c.a + "/f", os.O_RDONLY)
    assert error_of(user_of, reader) == "ENODATA"
    for user in (ARTIST, OTHER):
        give(writer, user)
        if (seen := within(60, user_of, reader)) != user:
            return f"B gave the file to user {user}, and synced. A's getxattr gave {seen}"


def leased_default_acl(c):
    """Descriptors of one directory on A and on B."""
    os.mkdir(c.b + "/d")
    give(theirs := os.open(c.b + "/d", os.O_RDONLY), ARTIST, DEFAULT)
    time.sleep(3)
    assert user_of(ours := os.open(c.a + "/d", os.O_RDONLY), DEFAULT) == ARTIST
    return ours, theirs


@case(bug="W303")
def frozen_mount_shows_an_acl_beyond_its_lease(c):
    ours, theirs = leased_default_acl(c)
    with frozen(c, "mount-0"):
        give(theirs, OTHER, DEFAULT), time.sleep(1)
        if within(1, user_of, ours, DEFAULT) == ARTIST:
            return "a frozen mount gave an ACL that another had replaced and synced"


@case(bug="W303")
def dead_mount_shows_an_acl_beyond_its_lease(c):
    ours, theirs = leased_default_acl(c)
    c.signal("mount-0", signal.SIGKILL)
    give(theirs, OTHER, DEFAULT), time.sleep(1)
    if within(1, user_of, ours, DEFAULT) == ARTIST:
        return "a dead mount gave an ACL that another had replaced and synced"


@case(bug="W303", promise="D44")
def unleased_acls_make_the_kernel_ignore_a_new_mode_or_size(c):
    """Each check of permissions asks for the ACL, and the notice that keeps that out of the cache overtakes other answers."""
    put(c.b + "/f", b"")
    writer, reader = os.open(c.b + "/f", os.O_WRONLY | os.O_APPEND), os.open(c.a + "/f", os.O_RDONLY)
    phase, LAST = mmap.mmap(-1, 1), 200  # It is odd while the file is private.

    def wrong_admissions():
        count = 0
        while (before := phase[0]) != LAST:
            count += os.access("f", os.R_OK) and before % 2 and phase[0] == before
        return count

    users, short = [as_user(ARTIST, c.a, wrong_admissions) for _ in range(4)], 0
    while phase[0] != LAST:
        os.fchmod(writer, 0o644), os.write(writer, b"x"), os.fsync(writer)
        short += os.pread(reader, 1, phase[0] // 2) != b"x"
        os.fchmod(writer, 0o600), os.fsync(writer)
        phase[0] += 1
        time.sleep(0.01)
        phase[0] += 1
    if (wrong := sum(it() for it in users)) or short:
        return f"{wrong} checks admitted a user to a private file, and {short} reads missed a synced byte"
