"""Unmounts, mostly of a mount that has lost a write."""
import contextlib, os, random, signal, subprocess
from harness import BATON, MNT_DETACH, background, case, demote, error_of, get, libc, put, run, threads_of, timed
from helpers.constants import SHORT_LEASE
from helpers.processes import is_stopped, wait_until
from helpers.stores import mount, servers
from mounts.options import install_the_package
from mounts.mending import UMOUNT_HELPER, lose_appends

PROMISE = "D26"
LEASE = ("--servers", "1", "--write-lease", "6s")


def unmounts(path):
    return wait_until(lambda: libc.umount2(path.encode(), 0) == 0)


def holds_its_top(c, name, path):
    """The mount holds a descriptor of its own top while it has a loss to tell of."""
    with contextlib.suppress(FileNotFoundError):
        return path in [os.readlink(it.path) for it in os.scandir(f"/proc/{c.pid(name)}/fd")]


def wait_until_kept_busy(c, name, path):
    assert wait_until(lambda: holds_its_top(c, name, path))


def lose_a_write(c):
    """Through mount A."""
    put(c.a + "/f", b""), lose_appends(c, "f")
    wait_until_kept_busy(c, "mount-0", c.a)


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


@case(*LEASE, bug="W2174")
def umount_succeeds_after_a_loss_and_a_remount(c):
    """Linux syncs for a remount, and throws the answer away."""
    lose_a_write(c)
    assert run("mount", "--internal-only", "-o", "remount,noexec", c.a) == 0
    if wait_until(lambda: libc.umount2(c.a.encode(), 0) == 0, 2):
        return "a mount had lost a write and told nobody, and after a remount it could be unmounted"
    assert run("sh", UMOUNT_HELPER, c.a) == 5


@case(*LEASE, bug="L4107", kernel="6.1")
def umount_on_an_old_kernel_succeeds_after_a_loss_that_no_syncfs_has_reported(c):
    """There the mount hears of a remount, of a `sync` and of the kernel's own write-back just as of a `syncfs`."""
    put(c.a + "/f", b""), lose_appends(c, "f")
    if not wait_until(lambda: holds_its_top(c, "mount-0", c.a)):
        return "a mount had lost a write and told nobody, and was not kept busy"
    for words in [("mount", "--internal-only", "-o", "remount,noexec", c.a), ("sync",)]:
        assert run(*words) == 0
        if wait_until(lambda: libc.umount2(c.a.encode(), 0) == 0, 2):
            return f"a mount had lost a write and told nobody, and after `{words[0]}` it could be unmounted"
    assert run("sync", "-f", c.a) != 0
    if not unmounts(c.a):
        return "a syncfs has reported the loss, and the mount stays busy"


@case(*LEASE, bug="W2175", fails="always")
def syncfs_succeeds_after_a_loss_once_the_mount_is_read_only(c):
    lose_a_write(c)
    assert run("mount", "--internal-only", "-o", "remount,ro", c.a) == 0
    if run("sync", "-f", c.a) == 0:
        return "syncfs succeeded on a mount that had lost a write, and was then made read-only"


@case(*LEASE, small="1G", bug="P2170", fails="always")
def plain_umount_passes_the_helper_over(c):
    install_the_package(c), lose_a_write(c)
    if (status := run("umount", c.a)) != 5:
        assert status and run("umount", "--no-canonicalize", c.a) == 5
        return f"with the package, `umount` of a mount that had lost a write gave {status}"


@case(*LEASE, bug="P2171", fails="always")
def read_only_mount_stays_busy_after_a_loss(c):
    lose_a_write(c)
    assert run("mount", "--internal-only", "-o", "remount,ro", c.a) == 0
    wait_until_kept_busy(c, "mount-0", c.a)
    if (status := run("sh", UMOUNT_HELPER, c.a)) != 5:
        assert status and c.baton("losses", c.a, "--acknowledge") == 0 and unmounts(c.a)
        return f"the helper of `umount` gave {status} for a read-only mount with a loss"


@case(*LEASE, "--mounts", "0", "--tls", bug="P2172", fails="always")
def revoked_mount_stays_busy_after_a_loss(c):
    os.makedirs(c.dir + "/mnt", exist_ok=True)
    assert c.baton("credential", "issue", c.dir, "farm", "--role", "read-write", "--output", pem := c.dir + "/farm.pem") == 0
    assert mount(c, "0", servers(c)[0], "--credential", pem) and mount(c, "1", servers(c)[0], "--credential", pem)
    lose_a_write(c)
    assert c.baton("credential", "revoke", c.dir, "farm") == 0
    assert wait_until(lambda: c.times_logged("mount-0", "has been revoked") and error_of(os.listdir, c.a))
    if (status := run("sh", UMOUNT_HELPER, c.a)) != 5:
        assert status and run("umount", "-l", c.a) == 0 and wait_until(lambda: not c.is_running("mount-0"))
        return f"the helper of `umount` gave {status} for a mount that had lost a write, and then its credential"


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
        process = subprocess.Popen([BATON, "mount", address, path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert wait_until(lambda: os.path.exists(path + "/f"))
        for thread in threads_of(process.pid):
            with contextlib.suppress(ProcessLookupError):
                demote(thread, core) if random.getrandbits(1) else os.sched_setaffinity(thread, [core])
        assert os.stat(path + "/f") and unmounts(path) and process.wait() == 0
        if (waited := timed(os.chmod, c.a + "/f", 0o600 + n)) > 10:
            return f"a chmod waited {waited:.0f} s for a mount that had been unmounted"
