"""Full stores, and statfs."""
import os, time
from harness import WITHOUT_KEEPERS, background, case, error_of, put, run
from helpers.stores import frame, within

PROMISE = "D30"


def statfs_waits(c, away, back):
    fd, seen = os.open(c.a, os.O_RDONLY), {}
    os.fstatvfs(fd)
    away()
    call = background(lambda: seen.update(statfs=error_of(os.fstatvfs, fd)))
    time.sleep(1.5)
    back()
    call.join(30)
    if seen != {"statfs": None}:
        return f"statfs gave {seen.get('statfs', 'no answer')}"


@case("--mount-options", "keyless", bug="H110", promise="D17")
def df_while_the_servers_restart(c):
    return statfs_waits(c, lambda: [c.signal(f"server-{n}", 9) for n in range(3)], lambda: c.baton("up", c.dir))


@case(bug="H110", promise="D17")
def df_while_the_store_is_away(c):
    store, away = c.dir + "/store", c.dir + "/away"
    return statfs_waits(c, lambda: os.rename(store, away), lambda: os.rename(away, store))


def fill_the_inodes(c, make, remove):
    """The store is on a disk that has an inode for each 16 KiB, as ext4 has by default."""
    assert run("mount", "-o", "remount,nr_inodes=4096", c.small) == 0
    made = 0
    while not (error := error_of(make, f"{c.a}/{made}")):
        made += 1
    assert error == "ENOSPC" and made > 3, error
    time.sleep(3)
    errors = [within(20, remove, f"{c.b}/{n}") for n in range(3)]
    if any(errors):
        return f"with {os.statvfs(c.small).f_ffree} inodes left, removals gave {errors}"


@case(*WITHOUT_KEEPERS, "--store", "{small}/store", small="64M", bug="H111")
def directories_use_up_the_inodes(c):
    """Only a log of objects takes an inode for each change."""
    return fill_the_inodes(c, lambda path: (os.mkdir(path), put(path + "/scene", b"x" * 100)), lambda path: os.unlink(path + "/scene"))


@case("--store", "{small}/store", small="1G", bug="H111")
def files_use_up_the_inodes(c):
    return fill_the_inodes(c, lambda path: put(path, frame("x", 20_000)), os.unlink)


@case("--servers", "1", "--store", "{small}/store", small="64M", bug="W60", promise="N30")
def create_is_refused_after_room_has_been_made(c):
    """A server that cannot measure the room for half a read lease goes by its old figure, so one refusal proves nothing."""
    refused = 0
    for attempt in range(9):
        disk, filler = os.statvfs(c.small), os.open(c.small + "/filler", os.O_WRONLY | os.O_CREAT)
        os.posix_fallocate(filler, 0, (disk.f_bavail - disk.f_blocks // 10) * disk.f_frsize)
        os.close(filler)
        deadline = time.time() + 30
        while error_of(put, f"{c.a}/{time.time_ns()}", b"") != "ENOSPC":
            assert time.time() < deadline, "the store does not fill"
            time.sleep(0.01)
        os.unlink(c.small + "/filler")
        refused += error_of(put, f"{c.b}/{attempt}", b"") == "ENOSPC"
    if refused > 4:
        return f"{refused} of 9 creates that began after room had been made failed with ENOSPC"
