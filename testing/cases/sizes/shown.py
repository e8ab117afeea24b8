"""A size or an mtime that one mount has shown, and what another shows once that mount is dead or paused."""
import fcntl, os, signal, struct, termios, threading, time
from harness import background, case, error_of, put, timed
from helpers.constants import SHORT_LEASE
from helpers.files import size_without_sync
from helpers.links import cut_off
from helpers.processes import wait_until
from helpers.shards import extra_mount

PROMISE = "B4"
LONG_LEASE = ("--write-lease", "60s")
# Linux asks the mount for these.
ASKED = {"fstat": lambda fd: os.fstat(fd).st_size, "SEEK_END": lambda fd: os.lseek(fd, 0, os.SEEK_END),
         "SEEK_HOLE": lambda fd: os.lseek(fd, 0, os.SEEK_HOLE), "read": lambda fd: len(os.pread(fd, 4096, 0))}
UNASKED = {"statx": size_without_sync, "SEEK_CUR": lambda fd: os.lseek(fd, 0, os.SEEK_CUR),
           "FIONREAD": lambda fd: os.lseek(fd, 0, os.SEEK_SET) + struct.unpack("i", fcntl.ioctl(fd, termios.FIONREAD, bytes(4)))[0]}


def goes_back(c, looks, fault):
    for name in looks:
        put(f"{c.a}/{name}", b"o" * 100)
    files, shown = {name: os.open(f"{c.a}/{name}", os.O_RDWR | os.O_APPEND) for name in looks}, {}
    for name, fd in files.items():
        os.write(fd, b"n" * 100)
        shown[name] = looks[name](fd)
    fault()
    assert set(shown.values()) == {200}, shown
    if wrong := [name for name in looks if os.stat(f"{c.b}/{name}").st_size < 200]:
        return f"the size went back after {', '.join(wrong)} had shown it"


@case(*SHORT_LEASE, bug="U6")
def size_goes_back_when_its_writer_dies(c):
    return goes_back(c, ASKED, lambda: c.signal("mount-0", signal.SIGKILL))


@case(*SHORT_LEASE, bug="U6", promise="B5")
def mtime_of_an_overwrite_goes_back_when_its_writer_dies(c):
    put(c.a + "/frame", b"old")
    os.write(os.open(c.a + "/frame", os.O_WRONLY), b"new")
    shown = os.stat(c.a + "/frame").st_mtime_ns
    c.signal("mount-0", signal.SIGKILL)
    if os.stat(c.b + "/frame").st_mtime_ns < shown:
        return "the mtime went back"


@case(*LONG_LEASE, bug="W221")
def size_that_linux_has_shown_unasked_goes_back_in_a_pause(c):
    def pause():
        c.signal("mount-0", signal.SIGSTOP)
        threading.Timer(6, c.signal, ("mount-0", signal.SIGCONT)).start()

    return goes_back(c, UNASKED, pause)


@case(*SHORT_LEASE, bug="U6", fails="always")
def size_that_linux_has_shown_unasked_goes_back_when_its_writer_dies(c):
    """A mount that has stored its writes before it is killed gets another try."""
    for _ in range(5):
        if symptom := goes_back(c, UNASKED, lambda: c.signal("mount-0", signal.SIGKILL)):
            return symptom
        assert wait_until(lambda: not c.is_running("mount-0")) and c.baton("up", c.dir) == 0


def size_of_kept_writes(c):
    fd = os.open(c.a + "/frame", os.O_WRONLY | os.O_CREAT)
    c.fill()
    os.write(fd, b"n" * 100_000)
    assert error_of(os.fsync, fd)
    return os.fstat(fd).st_size


@case(*SHORT_LEASE, "--store", "{dir}/metadata,data={small}/data", small="64M", bug="U6", fails="always")
def size_of_a_mounts_own_kept_writes_goes_back_when_it_dies(c):
    shown = size_of_kept_writes(c)
    c.signal("mount-0", signal.SIGKILL)
    time.sleep(9)
    if (size := os.stat(c.b + "/frame").st_size) < shown:
        return f"the size went back from {shown} to {size}"


@case(*LONG_LEASE, "--store", "{dir}/metadata,data={small}/data", small="64M", bug="W404")
def size_of_kept_writes_goes_back_in_a_pause(c):
    shown, later = size_of_kept_writes(c), []
    c.signal("mount-0", signal.SIGSTOP)
    threading.Timer(6, c.signal, ("mount-0", signal.SIGCONT)).start()
    if not error_of(lambda: later.append(os.stat(c.b + "/frame").st_size)) and later[0] < shown:
        return f"the size went back from {shown} to {later[0]}"


@case(*LONG_LEASE, "--store", "{dir}/metadata,data={small}/data", small="64M", bug="W223")
def end_that_a_read_of_kept_writes_has_shown_goes_back_in_a_cut(c):
    put(c.a + "/log", b"old")
    fd, later = os.open(extra_mount(c, "cut", group=4242) + "/log", os.O_RDWR | os.O_APPEND), []
    c.fill()
    os.write(fd, b"n" * 100_000)
    assert (shown := len(os.pread(fd, 200_000, 0))) == 100_003
    with cut_off(c, "mount-cut"):
        (look := background(error_of, lambda: later.append(os.stat(c.b + "/log").st_size))).join(7)
    look.join(60)
    if later and later[0] < shown:
        return f"the size went back from {shown} to {later[0]}"


@case(*LONG_LEASE, bug="H308", promise="D15")
def fsync_of_a_directory_waits_out_a_dead_writer(c):
    os.mkdir(c.a + "/shot")
    frames = [os.open(f"{c.a}/shot/{n}", os.O_WRONLY | os.O_CREAT) for n in range(2)]
    put(c.b + "/shot/mine", b"x")
    folder = os.open(c.b + "/shot", os.O_RDONLY)
    for frame in frames:
        os.write(frame, b"pixels")
    os.fstat(frames[0])
    c.signal("mount-0", signal.SIGKILL)
    if timed(os.fsync, folder) > 40:
        return "the sync waited for the write lease of a file that it does not concern"


@case(*LONG_LEASE, bug="H309", promise="D15")
def stat_waits_out_a_dead_writer_that_had_nothing_buffered(c):
    os.mkdir(c.a + "/shot")
    os.write(seen := os.open(c.a + "/shot/seen", os.O_WRONLY | os.O_CREAT), b"pixels")
    os.fstat(seen)
    os.open(c.a + "/shot/empty", os.O_WRONLY | os.O_CREAT)
    c.signal("mount-0", signal.SIGKILL)
    for name in "empty", "seen":
        if timed(os.stat, f"{c.b}/shot/{name}") > 40:
            return f"the stat of the {name} file waited for its write lease"
