"""Names and attributes that Linux has been told, after another mount has changed them. docs/linux.md lists all that it caches."""
import os, signal, time
from harness import case, put
from helpers.constants import IN_MEMORY
from helpers.links import frozen
from helpers.renames import outcome
from helpers.stores import within

PROMISE = "D7"

# Linux counts a timeout from when its thread runs (K24). This long after a look has returned, none can be left.
BEYOND_A_READ_LEASE = 3
LOOKS = {
    "a name": lambda top, _: os.close(os.open("old", os.O_PATH, dir_fd=top)) or "present",
    "an absent name": lambda top, _: os.close(os.open("new", os.O_PATH, dir_fd=top)) or "present",
    "a link's target": lambda top, _: os.readlink("link", dir_fd=top),
    "a listing": lambda top, _: sorted(os.listdir(top)),
    "a mode": lambda _, file: os.fstat(file).st_mode,
    "a directory's link count": lambda top, _: os.fstat(top).st_nlink,
    "an extended attribute": lambda _, file: os.getxattr(file, "user.take"),
}


def cached_on_a(c):
    """Returns what lists the looks whose answers, within so many seconds each, are still the same."""
    os.mkdir(c.b + "/d"), put(c.b + "/d/old", b""), os.symlink("v1", c.b + "/d/link"), os.setxattr(c.b + "/d/old", "user.take", b"1")
    # What has just changed is not cached.
    time.sleep(BEYOND_A_READ_LEASE)
    held = os.open(c.a + "/d", os.O_RDONLY), os.open(c.a + "/d/old", os.O_RDONLY)
    before = {what: outcome(look, *held) for what, look in LOOKS.items()}
    assert (before["a name"], before["an absent name"], before["a link's target"]) == ("present", "ENOENT", "v1"), before
    return lambda seconds: [what for what, look in LOOKS.items() if within(seconds, outcome, look, *held) == before[what]]


def change_on_b(c):
    d = c.b + "/d"
    os.chmod(d + "/old", 0o600), os.setxattr(d + "/old", "user.take", b"2"), os.rename(d + "/old", d + "/new")
    os.symlink("v2", d + "/next"), os.rename(d + "/next", d + "/link"), os.mkdir(d + "/sub")


@case(*IN_MEMORY, small="1G", bug="W303", promise="D4")
def healthy_mount_shows_old_names_or_attributes(c):
    unchanged = cached_on_a(c)
    change_on_b(c)
    if stale := unchanged(60):
        return f"after another mount's changes had returned, these were the same: {stale}"


@case(*IN_MEMORY, small="1G", bug="W303")
def frozen_mount_shows_names_or_attributes_beyond_their_lease(c):
    unchanged = cached_on_a(c)
    with frozen(c, "mount-0"):
        change_on_b(c), time.sleep(BEYOND_A_READ_LEASE)
        if stale := unchanged(0.3):
            return f"a frozen mount still showed {stale}"


@case(*IN_MEMORY, small="1G", bug="W303")
def dead_mount_shows_names_or_attributes_beyond_their_lease(c):
    unchanged = cached_on_a(c)
    c.signal("mount-0", signal.SIGKILL)
    change_on_b(c), time.sleep(BEYOND_A_READ_LEASE)
    if stale := unchanged(5):
        return f"a dead mount still showed {stale}"
