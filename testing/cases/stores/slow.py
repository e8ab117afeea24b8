"""Stores that are slow, late or behind a thin link."""
import fcntl, glob, multiprocessing, os, signal, socket, threading, time
from harness import BATON, background, case, child, error_of, get, put, run
from helpers.buckets import Bucket, bucket
from helpers.constants import IN_MEMORY, SHORT_LEASE
from helpers.gateways import APART, failure_within
from helpers.lab import ALONE, Lab, append_and_sync, create, outcome, preloading, restart_with
from helpers.shards import BOUND, directory, mount
from helpers.stores import address, frame, refuse_log, start, within

PROMISE = "D17"


@case(*SHORT_LEASE, bug="L6", promise="D28")
def writes_kept_for_damage_are_lost_after_one_stat(c):
    c.baton("balancer", "off")
    os.mkdir(c.a + "/shot")
    name = "/shot/a-name-to-look-for"
    log, theirs = os.open(c.a + name, os.O_WRONLY | os.O_CREAT), os.open(c.b + name, os.O_PATH)
    while not (objects := {path: get(path) for path in glob.glob(c.dir + "/store/dir/*+") if b"a-name-to-look-for" in get(path)}):
        time.sleep(1)
    fcntl.flock(os.open(c.a + "/unrelated", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    written = os.write(log, b"!")
    for path in objects:
        os.unlink(path)
    background(c.baton, "move", "/shot", "--to", "server-1")
    while not error_of(os.write, log, b"!"):
        written += 1
    background(error_of, os.fstat, theirs)
    time.sleep(20)
    for path, saved in objects.items():
        put(path, saved)
    end = time.time() + 15
    while error_of(os.fsync, log) and time.time() < end:
        time.sleep(0.5)
    stolen = not error_of(fcntl.flock, os.open(c.b + "/unrelated", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
    if (left := len(get(c.b + name))) != written or stolen:
        return f"{left} of {written} bytes that were kept for damage are left; their mount lost its lock on another file: {stolen}"


def hold_up(path):
    """Whoever opens this object of the store waits until the descriptor is closed, as for a frozen daemon."""
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    fcntl.fcntl(fd := os.open(path, os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
    return fd


def head_of_the_only_directory(c):
    """Waits until the directory has been written back, which takes about ten seconds."""
    for _ in range(120):
        time.sleep(0.5)
        if heads := glob.glob(c.small + "/metadata/dir/i?*+"):
            time.sleep(2)
            return heads[0]
    raise TimeoutError("the directory was not written back")


def watch_a_bystander(path, is_over, seconds=140):
    """Appends to a file and syncs it, until `is_over` has held for 25 s. Returns what went wrong."""
    fd, end = os.open(path, os.O_WRONLY | os.O_CREAT), time.time() + seconds
    while time.time() < end:
        if failure := failure_within(20, lambda: (os.write(fd, b"x"), os.fsync(fd))):
            return failure
        if is_over():
            end = min(end, time.time() + 25)
        time.sleep(0.2)


@case("--store", "{small}/store", small="1G", bug="H3", promise="B10")
def many_files_open_for_writing(c):
    processes, each, opened = 60, 1000, multiprocessing.Value("i")

    def task(number):
        os.mkdir(f"{c.a}/{number}")
        for n in range(each):
            os.write(os.open(f"{c.a}/{number}/{n}", os.O_WRONLY | os.O_CREAT), b"x")
            with opened.get_lock():
                opened.value += 1
        time.sleep(1000)

    for number in range(processes):
        child(task, number)
    if failure := watch_a_bystander(c.a + "/log", lambda: opened.value == processes * each):
        return f"with no fault and {opened.value} files open for writing, a write and fsync of one byte {failure}"


@case(*APART, small="1G", bug="L6", promise="D74")
def slow_directory_evicts_a_writer(c):
    c.baton("balancer", "off")
    os.mkdir(c.a + "/shot")
    put(c.a + "/shot/frame", b"0" * 1000)
    head = head_of_the_only_directory(c)
    reader, writer = os.open(c.b + "/shot/frame", os.O_RDONLY), os.open(c.a + "/shot/frame", os.O_WRONLY)
    os.pwrite(writer, b"1" * 1000, 0)
    os.fsync(writer)
    held = hold_up(head)
    assert c.baton("move", "/shot", "--to", "server-1") == 0
    writing = background(os.pwrite, writer, b"2" * 1000, 0)
    writing.join(2)
    background(error_of, os.pread, reader, 1000, 0)
    time.sleep(35)
    os.close(held)
    writing.join()
    if (failure := error_of(os.fsync, writer)) or get(c.b + "/shot/frame") != b"2" * 1000:
        return f"one object of the store was slow for 35 s, and a write that had returned was lost: fsync gives {failure}"


@case(*APART, small="2G", bug="H22", promise="D52")
def compaction_of_slivers(c):
    assert c.baton("down", c.dir) == 0
    os.environ["BATON_MEMORY"] = "512MiB"
    assert c.baton("up", c.dir) == 0
    c.baton("balancer", "off")
    fd, data = os.open(c.a + "/archive", os.O_WRONLY | os.O_CREAT), os.urandom(4 << 20)
    # As in adding a record to an archive and rewriting its index: 4 KiB of each block stay in use.
    for kept in range(0, 130 * 4096, 4096):
        for window in range(2):
            os.pwrite(fd, data[kept:], (window << 22) + kept)
        os.fsync(fd)
    time.sleep(10)
    peak = int(get(f"/proc/{c.pid('server-0')}/status").split(b"VmHWM:")[1].split()[0]) >> 10
    if peak > 512:
        return f"one file of 8 MiB made a server with --memory 512MiB take {peak} MiB"


LARGE_WRITES_HANG = """
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    struct stat it;
    while (!access(getenv("ONCE_THERE_IS"), F_OK) && !fstat(fd, &it) && S_ISREG(it.st_mode) && it.st_size > 3000) usleep(100000);
    return syscall(SYS_fsync, fd);
}
"""


@case(*ALONE, bug="H53", promise="D75")
def large_writes_of_one_server_never_reach_the_store(c):
    lab, faulty = Lab(c), preloading(c, LARGE_WRITES_HANG) | {"ONCE_THERE_IS": c.dir + "/fault"}
    lab.up(server=lambda name: lab.server(name, environment=faulty if name == "server-1" else {}))
    lab.mkdir("/d", "server-1")
    os.mkdir(c.dir + "/fault")
    if wrong := outcome(os.setxattr, c.a + "/d", "user.notes", b"x" * 4000, seconds=25):
        return f"the store takes only small writes from one server of three, and a change {wrong}"


SLOW_DISK = """
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    struct stat it;
    if (!access(getenv("SLOW_ONCE_THERE_IS"), F_OK) && !fstat(fd, &it) && S_ISREG(it.st_mode)) usleep(2200000);
    return syscall(SYS_fsync, fd);
}
"""


SLOW_CLAIMS = """
#include <linux/fcntl.h>
#include <string.h>
int open64(const char *path, int flags, int mode) {
    if (!access(getenv("SLOW_ONCE_THERE_IS"), F_OK) && strstr(path, "/store/shard/") && !(flags & O_ACCMODE)) usleep(2200000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


@case("--mounts", "0", bug="H15")
def store_that_takes_longer_than_a_read_lease(c):
    restart_with(c, SLOW_DISK, SLOW_ONCE_THERE_IS=c.dir + "/slow")
    fd = create(c.a + "/f")
    os.mkdir(c.dir + "/slow")
    time.sleep(5)
    if wrong := outcome(append_and_sync, fd, seconds=60):
        return f"the store takes every write within 2.2 s, and an fsync of one byte {wrong}"


@case("--mounts", "0", bug="H15")
def store_that_is_as_slow_to_read(c):
    restart_with(c, SLOW_DISK + SLOW_CLAIMS, SLOW_ONCE_THERE_IS=c.dir + "/slow")
    fd = create(c.a + "/f")
    os.mkdir(c.dir + "/slow")
    time.sleep(5)
    if wrong := outcome(append_and_sync, fd, seconds=90):
        return f"the store takes 2.2 s for every write and every read of a claim, and an fsync of one byte {wrong}"


class Writer:
    """Holds a lock, and writes a byte each millisecond until a write fails."""

    def __init__(self, path, lock):
        self.fd, self.lock = os.open(path, os.O_WRONLY | os.O_CREAT), os.open(lock, os.O_RDWR | os.O_CREAT)
        fcntl.flock(self.lock, fcntl.LOCK_EX)
        self.written, self.goes_on = 0, True
        self.thread = background(self.work)

    def work(self):
        while self.goes_on and not error_of(os.pwrite, self.fd, b"x", self.written):
            self.written += 1
            time.sleep(0.001)

    def verdict(self, path, lock):
        """For when the store is well again. The paths are those of another mount."""
        self.goes_on = False
        self.thread.join(20)
        time.sleep(BOUND)
        error, left = error_of(os.fsync, self.fd) and error_of(os.fsync, self.fd), get(path).count(b"x")
        is_free = not error_of(fcntl.flock, os.open(lock, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
        if error or left < self.written or is_free:
            return f"a healthy mount has {left} of its {self.written} written bytes left, its fsync gave {error}, and its lock is {'free' if is_free else 'held'}"


@case(*IN_MEMORY, "--mounts", "3", small="256M", bug="L6", promise="D74", twin=True)
def writer_beside_another_shards_refused_log(c):
    c.baton("balancer", "off")
    directory(c, "work", 0), directory(c, "shot", 1)
    writer = Writer(c.a + "/work/f", c.a + "/work/lock")
    # A frozen reader keeps the link from being decided for a moment.
    os.path.exists(mount(c, 2) + "/shot/g")
    c.signal("mount-2", signal.SIGSTOP)
    background(error_of, os.link, c.b + "/work/f", c.b + "/shot/g")
    time.sleep(0.5)
    mend = refuse_log(c, 1)
    try:
        c.signal("mount-2", signal.SIGCONT)
        time.sleep(3)
        background(error_of, get, mount(c, 2) + "/work/f")
        time.sleep(32)
    finally:
        mend()
    return writer.verdict(c.b + "/work/f", c.b + "/work/lock")


def write_over_a_thin_link(c, rate, size, patience):
    """The queue is short, so that no lease suffers."""
    assert run(*"ip link set lo mtu 1500 gso_max_size 1500".split()) == 0
    assert run(*f"tc qdisc add dev lo root tbf rate {rate} burst 16k latency 100ms".split()) == 0
    outcome = within(patience, put, c.a + "/frame", os.urandom(size))
    assert run(*"tc qdisc del dev lo root".split()) == 0
    return outcome and f"a synced write of {size} bytes ended in {outcome}"


@case("--servers", "1", "--mounts", "1", "--mount-options", "keyless", bug="H114")
def block_on_a_thin_link(c):
    """It takes 12 s."""
    return write_over_a_thin_link(c, "3mbit", 4 << 20, 60)


@case("--servers", "1", "--mounts", "1", "--mount-options", "keyless", bug="H114", fails="always")
def block_on_a_very_thin_link(c):
    """It would take 17 s."""
    return write_over_a_thin_link(c, "48kbit", 100_000, 35)


@case("--servers", "1", "--mounts", "0", bug="H115", promise="D75")
def server_and_mount_start_before_the_store(c):
    url, apply, at = bucket(c), Bucket.apply, address()
    assert run(BATON, "format", "--without-keepers", url) == 0
    Bucket.apply = classmethod(lambda *_: (503, {}, b""))
    start(c, "s3", "server", url, "--name", "s3", "--listen", at, "--keyless")
    while b"waiting for the store" not in get(c.dir + "/log/s3.log"):
        time.sleep(0.1)
    time.sleep(1)
    os.mkdir(node := c.dir + "/mnt/node")
    process = start(c, "mount-node", "mount", at, node)
    has_said = lambda words: process.poll() is not None or words in get(c.dir + "/log/mount-node.log")
    while not has_said(b"waiting for the store"):
        time.sleep(0.1)
    Bucket.apply = apply
    while not has_said(b" mounted "):
        time.sleep(0.1)
    if process.poll() is not None:
        return f"the mount has ended: {get(c.dir + '/log/mount-node.log')[-120:]}"
    put(node + "/frame", frame("f"))


@case("--servers", "1", "--mounts", "0", bug="K61", promise="D75")
def server_that_is_starting_keeps_no_caller_waiting(c):
    """After a power cut each server calls the others. This one is held while it puts the probe that they are to look for."""
    url, at, answer, is_asking = bucket(c), address(), Bucket.do_PUT, threading.Event()
    assert run(BATON, "format", "--without-keepers", url) == 0
    first = start(c, "first", "server", url, "--name", "first", "--listen", address(), "--keyless")
    while b"joined the cluster" not in get(c.dir + "/log/first.log"):
        assert first.poll() is None
        time.sleep(0.1)
    first.kill(), first.wait()
    Bucket.do_PUT = lambda it: ("/data/probe." in it.path and (is_asking.set(), threading.Event().wait()), answer(it))
    second = start(c, "second", "server", url, "--name", "second", "--listen", at, "--keyless")
    assert is_asking.wait(60)
    while error_of(lambda: socket.create_connection(tuple(at.split(":"))).close()):
        assert second.poll() is None
        time.sleep(0.1)
    with socket.create_connection(tuple(at.split(":")), timeout=20) as caller:
        caller.sendall(b"BATS\0\0\xff\xff")
        try:
            assert caller.recv(8) == b"", "the server has joined"
        except TimeoutError:
            return "a server that is starting has neither answered its caller nor hung up"


@case("--servers", "1", "--mounts", "0", bug="H115", promise="D75")
def mount_that_starts_while_its_server_tries_the_conditions(c):
    url, at, answer, is_trying, may_go_on = bucket(c), address(), Bucket.do_GET, threading.Event(), threading.Event()
    assert run(BATON, "format", "--without-keepers", url) == 0
    Bucket.do_GET = lambda it: ("/b/probe/" in it.path and (is_trying.set(), may_go_on.wait()), answer(it))
    start(c, "s3", "server", url, "--name", "s3", "--listen", at, "--keyless")
    assert is_trying.wait(20)
    deadline, (host, port) = time.time() + 10, at.split(":")
    while error_of(lambda: socket.create_connection((host, port)).close()) and time.time() < deadline:
        time.sleep(0.1)
    os.mkdir(node := c.dir + "/mnt/node")
    process = start(c, "mount-node", "mount", at, node)
    for words in (b"waiting for the store", b" mounted "):
        while words not in (log := get(c.dir + "/log/mount-node.log")):
            if process.poll() is not None:
                return f"the mount has ended: {log[-120:]}"
            time.sleep(0.1)
        may_go_on.set()


@case("--servers", "1", "--mounts", "0", bug="H115", promise="D75")
def mount_from_fstab_starts_before_its_server(c):
    url, at, node = c.dir + "/other", address(), c.dir + "/mnt/node"
    assert run(BATON, "format", "--without-keepers", url) == 0
    os.makedirs(node)
    assert run(BATON, "mount", at, node, "-o", "wait=0s,_netdev") == 1
    process = start(c, "mount-node", "mount", at, node, "-o", "_netdev", prefix=["env", "BATON_WAIT=0s"])
    has_said = lambda words: process.poll() is not None or words in get(c.dir + "/log/mount-node.log")
    while not has_said(b"no server answers"):
        time.sleep(0.1)
    time.sleep(2)
    start(c, "late", "server", url, "--name", "late", "--listen", at)
    while not has_said(b" mounted "):
        time.sleep(0.1)
    if process.poll() is not None:
        return f"the mount has ended: {get(c.dir + '/log/mount-node.log')[-120:]}"
    put(node + "/frame", frame("f"))
