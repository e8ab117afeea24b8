"""What the list of a volume's snapshots says, and whether those on it can be read."""
import glob, os, resource, signal, time
from harness import WITHOUT_KEEPERS, case, child, error_of, get, put, run
from helpers.commands import begin, beside, command, must
from helpers.processes import wait_until
from helpers.stores import frame, shown, within

PROMISE = "N8"


@case("--read-lease", "8s", "--write-lease", "60s", bug="W442", promise="N7")
def snapshot_whose_deletion_was_never_stored(c):
    """The volume's server loses its store and dies, while one snapshot is being taken and another deleted."""
    must(c, "volume", "create", "/v"), os.mkdir(c.a + "/v/shot")
    must(c, "pin", "/v", "--to", "server-0"), must(c, "pin", "/v/shot", "--to", "server-1")
    put(c.a + "/v/shot/frame", frame("o")), must(c, "snapshot", "create", "v@old"), put(c.a + "/v/shot/frame", frame("n"))
    # The next snapshot waits for this writer, which fixes the order.
    told, tell = os.pipe()
    child(lambda: (os.write(os.open(c.a + "/v/shot/log", os.O_WRONLY | os.O_CREAT), b"x"), os.write(tell, b"!"), time.sleep(99)))
    os.read(told, 1), c.signal("mount-0", signal.SIGSTOP)
    create, _ = begin(c, "snapshot", "create", "v@new"), time.sleep(2)
    resource.prlimit(c.pid("server-0"), resource.RLIMIT_FSIZE, (0, 0))
    delete, _ = begin(c, "snapshot", "delete", "v@old"), time.sleep(0.5)
    c.signal("mount-0", signal.SIGCONT), time.sleep(2)
    delete.kill(), create.kill(), c.signal("server-0", signal.SIGKILL)
    if "old" in os.listdir(c.b + "/v/.snapshot") and (left := within(90, get, c.b + "/v/.snapshot/old/shot/frame")) != frame("o"):
        return f"v@old is still listed, but its file gives {shown(left)}"


@case("--servers", "1", bug="H310", promise="D45")
def seek_over_a_huge_hole_in_a_snapshot(c):
    must(c, "volume", "create", "/show")
    fd = os.open(c.a + "/show/sparse", os.O_WRONLY | os.O_CREAT)
    os.pwrite(fd, b"head", 0), os.pwrite(fd, b"tail", 2**52), os.fsync(fd), os.close(fd)
    must(c, "snapshot", "create", "show@night")
    fd = os.open(c.b + "/show/.snapshot/night/sparse", os.O_RDONLY)
    if (found := within(30, os.lseek, fd, 4096, os.SEEK_DATA)) != 2**52:
        return f"SEEK_DATA over a hole of 4 PiB gives {found}"
    assert os.pread(fd, 9, 2**52) == b"tail"


@case("--servers", "1", bug="W312")
def mtime_of_the_list_of_snapshots_stands_still(c):
    must(c, "volume", "create", "/show")
    before = os.fstat(os.open(c.a + "/show/.snapshot", os.O_RDONLY)).st_mtime_ns
    must(c, "snapshot", "create", "show@night")
    if os.stat(c.a + "/show/.snapshot").st_mtime_ns == before:
        return "the mtime of .snapshot has not moved with a new snapshot"


@case("--servers", "1", bug="W312")
def mtime_of_the_list_of_snapshots_differs_between_mounts(c):
    must(c, "volume", "create", "/show")
    times = []
    for verb, name in [("create", "first"), ("create", "second"), ("delete", "first")]:
        must(c, "snapshot", verb, "show@" + name)
        times.append([os.stat(mount + "/show/.snapshot").st_mtime_ns for mount in (c.a, c.b)])
    if any(a != b for a, b in times) or not times[0] < times[1] < times[2]:
        return f"two mounts have shown {times}"


@case("--servers", "1", bug="U15", promise="N9")
def access_calls_a_snapshot_writable(c):
    must(c, "volume", "create", "/show"), put(c.a + "/show/frame", b"pixels"), must(c, "snapshot", "create", "show@night")
    if os.access(c.b + "/show/.snapshot/night/frame", os.W_OK):
        return "access allows a write that open refuses"
    night = c.b + "/show/.snapshot/night"
    os.symlink(c.b + "/show/frame", c.a + "/show/latest"), must(c, "snapshot", "create", "show@day")
    layers = f"lowerdir={night},upperdir={beside(c, 'upper')},workdir={beside(c, 'work')}"
    assert run("mount", "-t", "overlay", "none", "-o", layers, top := beside(c, "top")) == 0
    tests = [(night, os.W_OK), (night + "/frame", os.R_OK), (night + "/../day/latest", os.W_OK), (top + "/frame", os.W_OK)]
    if (seen := [os.access(*it) for it in tests]) != [False, True, True, True]:
        return f"access has said {seen} of {tests}"


@case("--servers", "1", bug="W312")
def mtime_of_the_list_of_snapshots_goes_back(c):
    must(c, "volume", "create", "/show"), must(c, "snapshot", "create", "show@night")
    before = os.stat(c.a + "/show/.snapshot").st_mtime_ns
    must(c, "snapshot", "delete", "show@night")
    if (after := os.stat(c.a + "/show/.snapshot").st_mtime_ns) <= before:
        return "deleting the newest snapshot has not raised the mtime of .snapshot"
    must(c, "down", c.dir), must(c, "up", c.dir)
    if os.stat(c.b + "/show/.snapshot").st_mtime_ns != after:
        return "a restart has changed the mtime of .snapshot"


@case(*WITHOUT_KEEPERS, "--servers", "2", "--mounts", "0", bug="P650", promise="N7")
def snapshot_after_a_log_has_lost_many(c):
    """Only a log of objects can lose one record in its middle."""
    must(c, "volume", "create", "/v"), must(c, "import", beside(c, "empty"), "/v/shot"), must(c, "pin", "/v/shot", "--to", "server-1")
    # A checkpoint may just have emptied the log.
    for number in range(10):
        must(c, "snapshot", "create", f"v@kept{number}")
        if records := glob.glob(c.dir + "/store/log/0/0*"):
            break
    record = max(records)
    for number in range(60):
        must(c, "snapshot", "create", f"v@{number}")
    c.signal("server-0", signal.SIGKILL), c.signal("server-1", signal.SIGKILL)
    assert wait_until(lambda: not c.is_running("server-0") and not c.is_running("server-1"))
    error_of(os.unlink, record)
    status, words = command(c, "adopt", c.dir + "/store", "--discard-newer", "--in-place", "--accept-incomplete")
    if "of two times" in words:
        # A checkpoint has come after the gap.
        return None
    assert status == 0, words
    must(c, "up", c.dir)
    status, words = command(c, "snapshot", "create", "v@after")
    return words if status else None
