"""Unmounts, mostly of a mount that has lost a write."""
import contextlib, os, random, signal, subprocess
from harness import BATON, MNT_DETACH, background, case, demote, get, libc, put, threads_of, timed
from helpers.constants import SHORT_LEASE
from helpers.processes import is_stopped, wait_until
from mounts.mending import lose_appends

PROMISE = "D26"
LEASE = ("--servers", "1", "--write-lease", "6s")


def unmounts(path):
    return wait_until(lambda: libc.umount2(path.encode(), 0) == 0)


@case(*LEASE, bug="K40")
def mount_stays_busy_after_its_loss_is_acknowledged(c):
    put(c.a + "/f", b""), lose_appends(c, "f")
    assert c.baton("losses", c.a + "/f", "--acknowledge") == 0
    if not unmounts(c.a):
        return "a mount's only loss had been acknowledged, and it could not be unmounted"


@case(*LEASE, bug="K40")
def detached_mount_with_a_loss_never_ends(c):
    put(c.a + "/f", b""), lose_appends(c, "f")
    assert libc.umount2(c.a.encode(), MNT_DETACH) == 0
    if not wait_until(lambda: not c.is_running("mount-0"), 120):
        return "a mount with a loss was detached, and its process did not end"


@case(*SHORT_LEASE, bug="K40", fails="always")
def umount_succeeds_before_the_mount_knows_of_its_loss(c):
    """The close sends the write off, to a server that never reads it."""
    def freeze(pid):
        os.kill(pid, signal.SIGSTOP)
        assert wait_until(lambda: is_stopped(pid))

    put(c.a + "/f", b"")
    server, fd = c.pid("server-0"), os.open(c.a + "/f", os.O_WRONLY)
    os.write(fd, b"A"), freeze(server), os.close(fd)
    freeze(c.pid("mount-0")), os.kill(server, signal.SIGKILL)
    left, results = get(c.b + "/f"), []
    unmount = background(lambda: results.append(libc.umount2(c.a.encode(), 0)))
    wait_until(lambda: results or f" {c.a} ".encode() not in get("/proc/self/mounts"))
    c.signal("mount-0", signal.SIGCONT), unmount.join()
    if (left, results) == (b"", [0]):
        return "umount succeeded on a mount that was frozen, and had lost a write"


@case("--read-lease", "20s", "--write-lease", "200s", bug="H893", promise="D15")
def lease_outlives_an_unmount(c):
    """Half of the threads give way to the rest, so the one that drops a link can overtake the one that has queued its goodbye."""
    put(c.a + "/f", b""), os.mkdir(path := c.dir + "/mnt/brief")
    address = next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
    core = min(os.sched_getaffinity(0))
    for n in range(30):
        mount = subprocess.Popen([BATON, "mount", address, path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert wait_until(lambda: os.path.exists(path + "/f"))
        for thread in threads_of(mount.pid):
            with contextlib.suppress(ProcessLookupError):
                demote(thread, core) if random.getrandbits(1) else os.sched_setaffinity(thread, [core])
        assert os.stat(path + "/f") and unmounts(path) and mount.wait() == 0
        if (waited := timed(os.chmod, c.a + "/f", 0o600 + n)) > 10:
            return f"a chmod waited {waited:.0f} s for a mount that had been unmounted"
