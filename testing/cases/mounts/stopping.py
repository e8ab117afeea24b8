"""Mounts that are stopped, unmounted or killed."""
import contextlib, glob, os, resource, signal, subprocess, time
from harness import BATON, background, case, child, error_of, get, libc, put, run
from helpers.constants import IN_MEMORY, MNT_FORCE, SHORT_LEASE
from helpers.files import mapping
from helpers.processes import ends, wait_until
from helpers.stores import frame, shown, up, within
from mounts.mending import lose_appends

PROMISE = "D75"


@case("--servers", "1", bug="H23", kernel="6.1")
def mount_killed_with_its_watchdog_hangs_its_callers(c):
    """As when a container or a cgroup is killed during an outage."""
    put(c.b + "/f", b""), os.truncate(c.b + "/f", 1 << 20)
    pid, fd = c.pid("mount-0"), os.open(c.a + "/f", os.O_RDONLY)
    children = [int(it) for it in subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split()]
    c.signal("server-0", signal.SIGSTOP)
    for _ in range(400):
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_WILLNEED)
        time.sleep(0.01)
    for it in children + [pid]:
        os.kill(it, signal.SIGKILL)
    time.sleep(1)
    (caller := background(error_of, os.fstat, fd)).join(20)
    hangs = caller.is_alive()
    libc.umount2(c.a.encode(), MNT_FORCE)
    if hangs:
        return "20 s after its mount was killed, a stat has neither failed nor returned"


@case(*SHORT_LEASE, bug="K40", promise="D26")
def umount_succeeds_after_a_loss(c):
    put(c.a + "/f", b""), lose_appends(c, "f")
    put(c.b + "/f", b"the successor's")
    assert any(b"lost" in line for line in get(c.dir + "/log/mount-0.log").splitlines()), "no write was lost"
    for _ in range(50):
        if libc.umount2(c.a.encode(), 0) == 0:
            return "umount succeeded, although the mount had lost a write that nobody had acknowledged"
        time.sleep(0.1)


@case("--servers", "1", "--mounts", "1", bug="H23", fails="always")
def dead_mounts_callers_wait_for_a_watchdog_that_cannot_run(c):
    """A tracer holds the watchdog as a frozen control group would: `SIGCONT` does not wake it."""
    PTRACE_SEIZE, PTRACE_INTERRUPT, WALL = 0x4206, 0x4207, 0x40000000
    (watchdog,) = [pid for it in glob.glob(f"/proc/{c.pid('mount-0')}/task/*/children") for pid in map(int, get(it).split()) if b"watchdog" in get(f"/proc/{pid}/comm")]
    assert libc.ptrace(PTRACE_SEIZE, watchdog, None, None) == 0 and libc.ptrace(PTRACE_INTERRUPT, watchdog, None, None) == 0
    os.waitpid(watchdog, WALL)
    c.signal("mount-0", signal.SIGKILL)
    (caller := background(error_of, os.mkdir, c.a + "/shot")).join(6)
    if caller.is_alive():
        return "6 s after its mount was killed, a mkdir has neither failed nor returned"


@case("--servers", "1", bug="H23", kernel="6.1", fails="sometimes")
def mount_killed_with_its_watchdog_and_an_unread_request(c):
    """This concerns only Linux 6.1 and 6.12. A notice waits for one read, and then for one that the mount never saw."""
    put(c.b + "/f", b""), os.truncate(c.b + "/f", 8 << 20)
    pid, fd = c.pid("mount-0"), os.open(c.a + "/f", os.O_RDONLY)
    others = [int(it) for it in subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split()]
    c.signal("server-0", signal.SIGSTOP)
    for _ in range(400):
        os.posix_fadvise(fd, 0, 64 << 10, os.POSIX_FADV_WILLNEED)
        time.sleep(0.01)
    c.signal("mount-0", signal.SIGSTOP)
    time.sleep(1)
    os.posix_fadvise(fd, 4 << 20, 64 << 10, os.POSIX_FADV_WILLNEED)
    for it in others + [pid]:
        os.kill(it, signal.SIGKILL)
    time.sleep(1)
    (caller := background(error_of, os.fstat, fd)).join(10)
    hangs = caller.is_alive()
    libc.umount2(c.a.encode(), MNT_FORCE)
    if hangs:
        return "10 s after its mount was killed, a stat has neither failed nor returned"


@case("--servers", "1", bug="H23")
def tasks_outlive_their_deputy(c):
    """They wait for a page that is being fetched, and keep the connection open."""
    children_of = lambda pid: [int(it) for path in glob.glob(f"/proc/{pid}/task/*/children") for it in get(path).split()]
    named = lambda pid: dict(it.split(b":\t", 1) for it in get(f"/proc/{pid}/status").splitlines() if b":\t" in it)

    def lives_on(pid):
        with contextlib.suppress(OSError):
            status = named(pid)
            return not status[b"State"].startswith(b"Z") and not int(status[b"ShdPnd"], 16) >> signal.SIGKILL - 1 & 1

    put(c.b + "/f", b""), os.truncate(c.b + "/f", 8 << 20)
    pid, fd = c.pid("mount-0"), os.open(c.a + "/f", os.O_RDONLY)
    os.pread(fd, 1, 0)
    others = [int(it) for it in subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split()]
    deputy = next(it for it in others if named(it)[b"Name"] == b"fuse-deputy")
    c.signal("mount-0", signal.SIGSTOP)
    time.sleep(0.1)
    os.posix_fadvise(fd, 4 << 20, 64 << 10, os.POSIX_FADV_WILLNEED)
    wait_until(lambda: len(children_of(deputy)) > 1, 6)
    tasks = children_of(deputy)
    for it in others + [pid]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(it, signal.SIGKILL)
    have_gone = wait_until(lambda: not any(map(lives_on, tasks)), 10)
    libc.umount2(c.a.encode(), MNT_FORCE)
    if not have_gone:
        return "10 s after a frozen mount was killed with its watchdog and its deputy, the deputy's tasks keep its connection open"


def signal_servers(c, which):
    for n in range(3):
        c.signal(f"server-{n}", which)


@case(*IN_MEMORY, "--mounts", "1", "--mount-options", "cache_dir={small}/cache", small="2G", bug="H5", promise="D17")
def many_reads_in_an_outage_hang_the_mount(c):
    def restart():
        c.baton("down", c.dir)
        assert c.baton("up", c.dir) == 0

    paths = [f"{c.a}/{n}" for n in range(800)]
    for path in paths:
        put(path, os.urandom(64 << 10))
    restart()
    for path in paths:
        get(path)
    restart()  # Now the files are in the cache directory, and not in memory.
    textures = [os.open(path, os.O_RDONLY) for path in paths]
    signal_servers(c, signal.SIGSTOP)
    time.sleep(2.5)
    for fd in textures:
        os.posix_fadvise(fd, 0, 64 << 10, os.POSIX_FADV_WILLNEED)
    time.sleep(1.5)
    signal_servers(c, signal.SIGCONT)
    if not ends(child(lambda: [os.pread(fd, 64 << 10, 0) for fd in textures]), 60):
        return "60 s after an outage of 4 s has ended, the reads that waited through it still hang"


@case("--servers", "1", "--store", "{small}/metadata,data={small}/data", small="64M", bug="H5")
def mount_that_crashes_in_an_outage_hangs_its_callers(c):
    put(c.b + "/f", os.urandom(1 << 20))
    fd = os.open(c.a + "/f", os.O_RDONLY)
    resource.prlimit(c.pid("mount-0"), resource.RLIMIT_CORE, (0, 0))
    os.rename(c.small + "/data", c.small + "/away")
    background(error_of, os.pread, fd, 4096, 0)
    time.sleep(1)
    background(os.truncate, c.b + "/f", 5)
    time.sleep(1)  # The drop of the file's pages now waits for that read.
    c.signal("mount-0", signal.SIGABRT)
    (caller := background(error_of, os.fstat, fd)).join(20)
    hangs = caller.is_alive()
    libc.umount2(c.a.encode(), MNT_FORCE)
    if hangs:
        return "20 s after its mount crashed, a stat has neither failed nor returned"


@case(*IN_MEMORY, small="1G", bug="L21", promise="D10")
def sigterm_after_a_lazy_unmount(c):
    page = mapping(c.a + "/f", 4096)
    assert run("umount", "-l", c.a) == 0
    page[:5] = b"hello"
    c.signal("mount-0", signal.SIGTERM)
    time.sleep(8)
    if get(c.b + "/f")[:5] != b"hello":
        return "a mount that was told to stop after `umount -l` exited without storing what it held"


@case(*IN_MEMORY, small="1G", bug="L21", promise="D10")
def sigterm_unmounts_the_next_mount(c):
    old, address = c.pid("mount-0"), get(f"/proc/{c.pid('mount-0')}/cmdline").split(b"\0")[2]
    put(c.a + "/f", b"x"), os.open(c.a + "/f", os.O_RDONLY)
    assert run("umount", "-l", c.a) == 0
    new = subprocess.Popen([BATON, "mount", address, c.a], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    put(c.dir + "/run/mount-new.pid", b"%d" % new.pid)
    while not os.path.exists(c.a + "/f"):
        time.sleep(0.1)
    time.sleep(2)
    os.kill(old, signal.SIGTERM)
    time.sleep(5)
    if not os.path.exists(c.a + "/f"):
        return "the process of a detached mount was told to stop, and unmounted the new mount in its place"


@case(*SHORT_LEASE, "--store", "{dir}/meta,data={small}/data", small="64M", bug="L22", promise="N59")
def down_with_kept_writes(c):
    fd = os.open(c.a + "/frame", os.O_WRONLY | os.O_CREAT)
    c.fill()
    if error_of(os.write, fd, frame("p")) or error_of(os.close, fd):
        return None
    if c.baton("down", c.dir, seconds=100) == 0:
        os.unlink(c.small + "/filler")
        assert up(c)
        if (left := within(40, get, c.b + "/frame")) != frame("p"):
            return f"`baton down` exited with 0, and a file that was written and closed before it has {shown(left)}"


@case(*SHORT_LEASE, "--store", "{dir}/meta,data={small}/data", small="64M", bug="L22", promise="N59")
def down_names_what_it_cannot_save_and_saves_it_later(c):
    fd = os.open(c.a + "/frame", os.O_WRONLY | os.O_CREAT)
    c.fill()
    os.write(fd, frame("p"))
    os.close(fd)
    down = subprocess.run([BATON, "down", c.dir], capture_output=True, text=True, timeout=100)
    if down.returncode == 0 or "/frame" not in down.stderr:
        return f"`baton down` exited with {down.returncode}, and said {down.stderr!r}"
    c.free()
    assert c.baton("down", c.dir, seconds=100) == 0 and up(c)
    if (left := within(40, get, c.b + "/frame")) != frame("p"):
        return f"the file has {shown(left)}"
