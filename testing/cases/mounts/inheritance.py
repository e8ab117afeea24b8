"""What a machine's mounts do about the writes that another of them has lost."""
import mmap
import os
import random
import shutil
import signal

from harness import case, child, error_of, get, libc, put, run
from helpers.constants import SHORT_LEASE
from helpers.processes import wait_until
from helpers.stores import mount, said, within

PROMISE = "D25"
NEW = b"n" * 100_000


def restart(c):
    assert wait_until(lambda: not c.is_running("mount-0"))
    assert c.baton("up", c.dir) == 0


def kill(c, names):
    for name in names:
        c.signal(name, signal.SIGKILL)
    assert wait_until(lambda: not any(map(c.is_running, names)))


def crash(c):
    c.signal("mount-0", signal.SIGKILL)
    restart(c)


def lose_a_scene(c, fault=signal.SIGKILL):
    """Its write-back can come before the fault, and then there is nothing to show."""
    os.mkdir(c.a + "/shot")
    put(c.a + "/shot/scene", b"old")
    expiries = lambda: c.times_logged("server-*", "a write lease expired")
    recoveries = lambda: c.times_logged("mount-0", "new calls work again")
    for _ in range(10):
        mount, expired, recovered = c.pid("mount-0"), expiries(), recoveries()
        with open(c.a + "/shot/new", "wb") as file:
            file.write(NEW)
        os.kill(mount, fault)
        if get(c.b + "/shot/new") != NEW:
            return
        if fault == signal.SIGKILL:
            restart(c)
        else:
            os.kill(mount, signal.SIGCONT)
            assert expiries() == expired or wait_until(lambda: recoveries() > recovered, 60), "the mount has not carried on"
    raise AssertionError("no write was lost")


def vouchers(c, top=None):
    """The commands that succeed."""
    commands = ("sync shot/new", "sync -f .", "sync -f shot", "ln shot/new link", "mv shot done && mv done shot", "mv shot/new shot/scene")
    return [it for it in commands if run("sh", "-c", f"cd {top or c.a} && {it}") == 0]


@case(*SHORT_LEASE, bug="L600")
def next_mount_syncs_and_publishes_a_file_that_lacks_its_writes(c):
    lose_a_scene(c)
    for which, start in (("second", restart), ("third", crash)):
        start(c)
        if wrong := vouchers(c):
            return f"on the {which} mount these succeed: {wrong}"
    assert get(c.b + "/shot/scene") == b"old"


@case(*SHORT_LEASE, bug="L600")
def replacement_of_a_frozen_mount_publishes_a_file_that_lacks_its_writes(c):
    os.open(c.a, os.O_PATH)  # Otherwise the unmount would wait for a sync.
    lose_a_scene(c, signal.SIGSTOP)
    assert run("umount", "-l", "-c", c.a) == 0
    os.rename(c.dir + "/run/mount-0.pid", c.dir + "/run/old.pid")
    assert c.baton("up", c.dir) == 0
    if wrong := vouchers(c):
        return f"these succeed: {wrong}"


@case(*SHORT_LEASE, bug="L600")
def inherited_loss_outlasts_a_move_and_the_crash_of_every_server(c):
    lose_a_scene(c)
    assert c.baton("move", "/shot", "--to", "server-1") == 0
    for victims in ([], ["server-1", "mount-0"], ["server-0", "server-1", "server-2", "mount-0"]):
        kill(c, victims), restart(c)
        if wrong := vouchers(c):
            return f"after the crash of {victims} these succeed: {wrong}"
    assert get(c.b + "/shot/scene") == b"old"


def sync(path):
    with open(path, "rb") as file:
        os.fsync(file.fileno())


@case(*SHORT_LEASE, bug="L600")
def next_mount_syncs_only_whole_files_after_crashes_among_moves(c):
    """Whichever writes each crash happens to take, a file is whole or its sync fails."""
    os.mkdir(c.a + "/shot")
    for number, others in enumerate(([], ["server-1"], ["server-0"], ["server-0", "server-1", "server-2"])):
        frames = {f"/shot/{number}.{it}": random.Random(it).randbytes(10 << it % 16) for it in range(48)}
        for at, (name, frame) in enumerate(frames.items()):
            with open(c.a + name, "wb") as file:
                file.write(frame)
            if at == len(frames) // 2:
                c.baton("move", "/shot", "--to", f"server-{number % 3}")
        kill(c, [*others, "mount-0"]), restart(c)
        if wrong := [name for name, frame in frames.items() if not error_of(sync, c.a + name) and get(c.b + name) != frame]:
            return f"after a crash with {others} these are synced, and lack their writes: {wrong}"


@case(*SHORT_LEASE, bug="L600")
def next_mount_at_another_path_syncs_a_file_that_lacks_its_writes(c):
    server = next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
    lose_a_scene(c)
    assert run("mount", "-t", "tmpfs", "none", "/run/baton") == 0
    if wrong := vouchers(c, mount(c, "elsewhere", server)):
        return f"on the machine that has lost the file's writes, these succeed: {wrong}"


@case(*SHORT_LEASE, bug="W4444")
def syncfs_of_a_next_mount_whose_clock_is_behind_misses_a_loss(c):
    server = next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
    lose_a_scene(c)
    lag = int(float(get("/proc/uptime").split()[0]) * 0.9)
    top = mount(c, "elsewhere", server, prefix=("unshare", "--time", f"--boottime=-{lag}"))
    assert top and not error_of(os.listdir, top)
    if run("sync", "-f", top) == 0:
        return "a mount in another time namespace has started after a loss on its machine, and its syncfs succeeds"


@case(*SHORT_LEASE, bug="L800")
def next_mount_syncs_a_file_that_lacks_its_mapped_stores(c):
    """Linux may write the pages back before the crash."""
    with open(c.a + "/scene", "w+b") as file:
        file.truncate(len(NEW))
        mapping = mmap.mmap(file.fileno(), len(NEW))
    mapping[:] = NEW
    crash(c)
    if not error_of(sync, c.a + "/scene") and get(c.b + "/scene") != NEW:
        return "a sync succeeds for a file that lacks the stores into its mapping"


def copy_by_mapping(source, target):
    with open(source, "r+b") as file:
        put(target, mmap.mmap(file.fileno(), 0)[:])


def copiers(source, target):
    """Those that succeed. Python's own copy uses `sendfile`."""
    commands = ("cat $0 >$1", "cp $0 $1", "cp --sparse=always $0 $1", "tail -c 1 $0", "dd if=$0 bs=1M skip=1", "cat <>$0")
    working = [it for it in commands if run("sh", "-c", it, source, target) == 0]
    return working + [it.__name__ for it in (shutil.copyfile, copy_by_mapping) if os.waitpid(child(it, source, target), 0)[1] == 0]


@case(*SHORT_LEASE, bug="L644")
def incomplete_file_is_copied_on_the_machine_that_has_lost_its_writes(c):
    """One is left empty, one with only a hole, and one with its first part."""
    names = ["/empty", "/hole", "/part"]
    for fault in (crash, lambda c: c.expire()):
        put(c.a + "/empty", b""), put(c.a + "/hole", b""), os.truncate(c.a + "/hole", len(NEW)), put(c.a + "/part", NEW), get(c.a + "/part")
        fds = [os.open(c.a + name, os.O_WRONLY | os.O_APPEND) for name in names]
        [os.write(fd, b"end") for fd in fds]
        fault(c)
        [error_of(os.close, fd) for fd in fds]
        for name in (it for it in names if not get(c.b + it).endswith(b"end")):
            if wrong := copiers(c.a + name, c.a + "/copy"):
                return f"{name} lacks a write, and these copy it: {wrong}"


def is_mended_by(c, mend):
    lose_a_scene(c)
    restart(c)
    if run("sync", "-f", c.a) == 0:
        return "the first syncfs succeeds"
    mend()
    if len(working := vouchers(c)) != 6:
        return f"afterwards only these succeed: {working}"


@case(*SHORT_LEASE, bug="L600", promise="D26")
def inherited_loss_ends_when_another_mount_makes_the_file_anew(c):
    return is_mended_by(c, lambda: put(c.b + "/shot/new", NEW))


@case(*SHORT_LEASE, bug="L600", promise="D26")
def inherited_loss_ends_when_its_bytes_are_written_again(c):
    return is_mended_by(c, lambda: os.write(os.open(c.a + "/shot/new", os.O_WRONLY), NEW))


@case(*SHORT_LEASE, bug="L600", promise="D26")
def inherited_loss_stays_acknowledged_through_another_crash(c):
    def acknowledge_and_crash():
        # The command gives up on a mount that is slow, or does not listen yet.
        assert wait_until(lambda: "No write is lost" in said(c, "losses", c.a, "--acknowledge")[1])
        crash(c)

    return is_mended_by(c, acknowledge_and_crash)


@case(*SHORT_LEASE, bug="L600")
def crash_just_after_a_sync_fails_nothing_on_the_next_mount(c):
    os.mkdir(c.a + "/shot")
    for flags, sync in ((0, os.fsync), (os.O_SYNC, lambda _: None), (0, lambda _: run("sync", "-f", c.a))):
        fd = os.open(c.a + "/shot/new", os.O_WRONLY | os.O_CREAT | flags)
        os.write(fd, NEW)
        sync(fd)
        crash(c)
        if len(working := vouchers(c)) != 6:
            return f"only these succeed: {working}"
        os.unlink(c.a + "/link")


@case(*SHORT_LEASE, bug="L600")
def replacement_syncs_what_a_detached_mount_has_lost_since(c):
    """A task whose working directory is on the old mount writes on."""
    old, top = c.pid("mount-0"), os.open(c.a, os.O_RDONLY)
    assert run("umount", "-l", "-c", c.a) == 0
    os.rename(c.dir + "/run/mount-0.pid", c.dir + "/run/old.pid")
    assert c.baton("up", c.dir) == 0 and run("sync", "-f", c.a) == 0
    os.write(os.open("new", os.O_WRONLY | os.O_CREAT, dir_fd=top), NEW)
    os.kill(old, signal.SIGKILL)
    if run("sync", "-f", c.a) == 0 and get(c.b + "/new") != NEW:
        return "syncfs succeeds at the path where a write has been lost"


@case(*SHORT_LEASE, "--servers", "1", bug="L600")
def syncfs_of_an_idle_mount_waits_for_the_servers(c):
    """The package's `umount` makes that call, also when a machine shuts down without its network."""
    crash(c)
    assert run("sync", "-f", c.a) == 0
    top = os.open(c.a, os.O_RDONLY)
    kill(c, ["server-0"])
    if within(30, libc.syncfs, top) != 0:
        return "with nothing to store, and nothing lost before it, syncfs does not succeed"


@case(*SHORT_LEASE, bug="L644")
def writable_mapping_copies_a_file_whose_stores_its_mount_has_lost(c):
    """Linux may write the pages back before the mount is frozen."""
    put(c.a + "/cache", bytes(len(NEW)))
    mapping = mmap.mmap(os.open(c.a + "/cache", os.O_RDWR), len(NEW))
    mapping[:] = NEW
    c.expire()
    error_of(mapping.flush)
    if get(c.b + "/cache") != NEW and (wrong := copiers(c.a + "/cache", c.a + "/copy")):
        return f"a file lacks the stores into its mapping, and these copy it: {wrong}"


@case(*SHORT_LEASE, bug="L644")
def writable_descriptor_copies_a_file_that_is_partly_mended(c):
    lose_a_scene(c), restart(c)
    os.write(fd := os.open(c.a + "/shot/new", os.O_RDWR), NEW[:50_000])
    for how in ("rewritten", "cut"):
        if error_of(os.sendfile, os.open(c.a + "/copy", os.O_WRONLY | os.O_CREAT), fd, 0, len(NEW)) != "EIO":
            return f"half of a lost file has been {how}, and sendfile copies it"
        if wrong := copiers(c.a + "/shot/new", c.a + "/copy"):
            return f"half of a lost file has been {how}, and these copy it: {wrong}"
        os.ftruncate(fd, 70_000)
