"""Holders of locks, and the mounts on which they lose them."""
import contextlib, ctypes, errno, fcntl, mmap, os, resource, signal, struct, subprocess, threading, time
from harness import BATON, background, child, error_of, get, libc, put
from helpers.processes import wait_until

LONG_LEASES = ("--mounts", "3", "--read-lease", "8s", "--write-lease", "30s")


def address_of(c):
    return next(word for word in get(f"/proc/{c.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)


def another_mount(c, *prefix):
    """It takes the place of A."""
    os.mkdir(path := c.dir + "/mnt/other")
    starter = subprocess.Popen([*prefix, BATON, "mount", address_of(c), path]).pid
    assert wait_until(lambda: os.path.ismount(path))
    put(c.dir + "/run/mount-0.pid", get(f"/proc/{starter}/task/{starter}/children").split()[0])
    c.a = path


def mount_again(c):
    assert c.baton("up", c.dir) == 0


def kill_and_mount_again(c):
    c.signal("mount-0", signal.SIGKILL)
    assert wait_until(lambda: not c.is_running("mount-0") and error_of(os.statvfs, c.a))
    mount_again(c)


def with_notices_that_take_no_lock(start):
    """As from Linux 6.19 to 7.0: whatever `start` starts is told at once that a notice has not found its name."""
    def filtered():
        # seccomp: a `write` of over 32 bytes waits for our word.
        rules = [(0x20, 0, 0, 0), (0x15, 0, 3, 1), (0x20, 0, 0, 32), (0x25, 0, 1, 32), (6, 0, 0, 0x7FC00000), (6, 0, 0, 0x7FFF0000)]
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in rules))
        listener.append(libc.syscall(317, 1, 8, struct.pack("HP", len(rules), ctypes.addressof(code))))
        is_filtered.set(), is_supervised.wait(), start(), has_started.set(), time.sleep(3600)

    def supervise():
        while True:
            with contextlib.suppress(OSError):
                number, thread, address = struct.unpack_from("QI28xQ", fcntl.ioctl(listener[0], 0xC0502100, bytes(80)))
                is_notice = False
                with contextlib.suppress(OSError), open(f"/proc/{thread}/mem", "rb", 0) as memory:
                    is_notice = os.pread(memory.fileno(), 12, address + 4) == struct.pack("=iQ", 3, 0)
                fcntl.ioctl(listener[0], 0xC0182101, struct.pack("QqiI", number, 0, -errno.ENOENT * is_notice, not is_notice))

    listener, is_filtered, is_supervised, has_started = [], threading.Event(), threading.Event(), threading.Event()
    background(filtered), is_filtered.wait()
    assert listener[0] >= 0, "seccomp has no listeners"
    child(supervise), is_supervised.set()
    assert has_started.wait(60)


CHANGES = {
    "rename": lambda it: os.rename(it + "/draft", it + "/f"),
    "rename from afar": lambda it: os.rename(it + "/../../far/draft", it + "/f"),
    "unlink": lambda it: os.unlink(it + "/f"),
    "link": lambda it: os.link(it + "/draft", it + "/new"),
    "symlink": lambda it: os.symlink("f", it + "/new"),
    "mkdir": lambda it: os.mkdir(it + "/new"),
    "O_CREAT": lambda it: os.open(it + "/new", os.O_WRONLY | os.O_CREAT),
    "O_TRUNC": lambda it: os.open(it + "/f", os.O_WRONLY | os.O_TRUNC),
    "truncate": lambda it: os.truncate(it + "/f", 1),
    "setxattr": lambda it: os.setxattr(it + "/f", "user.a", b"A"),
    "fallocate": lambda it: os.posix_fallocate(os.open(it + "/f", os.O_WRONLY), 0, 9),
    "append": lambda it: os.write(os.open(it + "/f", os.O_WRONLY | os.O_APPEND), b"A"),
}


def changes_behind_a_reader(c, lock, end):
    """A lock's holder asks for changes at another server, where they wait for a frozen reader. Then something ends its lock."""
    def job():
        lock(os.open(c.a + "/jobs/lock", os.O_RDWR), fcntl.LOCK_EX)
        os.write(locked, b"x"), os.read(wait, 1)
        for name, change in CHANGES.items():
            background(error_of, change, f"{c.a}/shot/{name}")
        time.sleep(3600)

    def shows(mount):
        one = lambda it: (os.path.exists(it + "/new"), sorted(os.listdir(it)), os.path.exists(it + "/f") and (get(it + "/f"), os.listxattr(it + "/f")))
        return {name: one(f"{mount}/shot/{name}") for name in CHANGES}

    c.baton("balancer", "off")
    for server, name in enumerate(["jobs", "shot", "far"]):
        os.mkdir(f"{c.b}/{name}")
        assert c.baton("move", "/" + name, "--to", f"server-{server}") == 0
    put(c.b + "/jobs/lock", b""), put(c.b + "/far/draft", b"A")
    for name in CHANGES:
        os.mkdir(f"{c.b}/shot/{name}"), put(f"{c.b}/shot/{name}/draft", b"A"), put(f"{c.b}/shot/{name}/f", b"00")
    (has_locked, locked), (wait, go), theirs = os.pipe(), os.pipe(), os.open(c.b + "/jobs/lock", os.O_RDWR)
    holder = child(job)
    os.read(has_locked, 1)
    shows(c.dir + "/mnt/2")
    c.signal("mount-2", signal.SIGSTOP)
    os.write(go, b"x"), time.sleep(0.7)
    end(holder)
    (successor := background(lock, theirs, fcntl.LOCK_EX)).join(3)
    if successor.is_alive():
        c.signal("mount-2", signal.SIGCONT), successor.join()
    before = shows(c.b)
    c.signal("mount-2", signal.SIGCONT)
    time.sleep(1)
    if made := [name for name, now in shows(c.b).items() if now != before[name]]:
        return f"changes were made after their caller's lock had passed to another mount: {', '.join(made)}"


def lock_files(c, processes, each, mode=fcntl.LOCK_EX):
    """Returns once they all have their locks."""
    def hold(number):
        resource.setrlimit(resource.RLIMIT_NOFILE, (each + 100, each + 100))
        os.mkdir(f"{c.a}/{number}")
        for name in range(each):
            fcntl.lockf(os.open(f"{c.a}/{number}/{name}", os.O_RDWR | os.O_CREAT), mode)
        os.write(locked, b"x"), os.close(locked), time.sleep(3600)

    has_locked, locked = os.pipe()
    for number in range(processes):
        child(hold, number)
    os.close(locked)
    assert all(os.read(has_locked, 1) for _ in range(processes))


def holder_of_a_lock(c, also="pass"):
    put(c.b + "/queue", b""), put(c.b + "/job", b"0")
    holder = Worker(c)
    holder.does(f"old = os.open(path, os.O_RDWR); fcntl.flock(old, fcntl.LOCK_EX); {also}")
    return holder


def succeed_it(c, fault, mount=None):
    """Sends mount A that signal. Mount B then takes the lock, and syncs the file `job`."""
    os.kill(mount or c.pid("mount-0"), fault)
    fcntl.flock(theirs := os.open(c.b + "/queue", os.O_RDWR), fcntl.LOCK_EX)
    put(c.b + "/job", b"B"), os.close(theirs)


def has_expired(c, mount):
    """Waits until it takes new calls again."""
    return wait_until(lambda: c.times_logged(mount, "new calls work again"))


def lose_a_lock(c, take="fcntl.flock(old, fcntl.LOCK_EX)", check=True):
    """The process, whose mount has learnt of its expiry. Another has had the lock since, and synced the file `job`."""
    put(c.a + "/queue", b"")
    loser = Worker(c)
    loser.does("old = os.open(path, os.O_RDWR); " + take)
    c.signal("mount-0", signal.SIGSTOP)
    fcntl.flock(theirs := os.open(c.b + "/queue", os.O_RDWR), fcntl.LOCK_EX), fcntl.lockf(theirs, fcntl.LOCK_EX)
    put(c.b + "/job", b"B"), os.close(theirs)
    c.signal("mount-0", signal.SIGCONT)
    assert has_expired(c, "mount-0")
    assert not check or loser.tries(f"put({c.a + '/job'!r}, b'A')") == "EIO"
    return loser


class Worker:
    """A process on mount A that runs each line it is given, with `path` for the locked file."""

    def __init__(self, c):
        (orders, self.orders), (self.answers, answers) = os.pipe(), os.pipe()

        def work():
            known = (fcntl, mmap, os, signal, struct, time, background, child, error_of, get, put, wait_until)
            names = {it.__name__: it for it in known} | {"libc": libc, "path": c.a + "/queue"}
            while line := os.read(orders, 4096):
                os.write(answers, str(error_of(exec, line, names)).encode())

        self.pid = child(work)
        os.close(answers)
        time.sleep(0.1)  # An expired mount dates a process by ticks.

    def tries(self, line):
        os.write(self.orders, line.encode())
        return os.read(self.answers, 100).decode() or "a signal"

    def does(self, line):
        assert (error := self.tries(line)) == "None", f"{line} gave {error}"

    def has_a_daemon_try(self, line, first="None"):
        """Its parent does something `first`. It closes the descriptor `old`, and waits until that parent has ended."""
        self.does(f"""
def daemon(parent):
    error_of(os.close, old), wait_until(lambda: os.getppid() != parent), {line}

has_ended, running = os.pipe()
child(lambda: ({first}, parent := os.getpid(), os.fork() or daemon(parent)))
os.close(running), os.read(has_ended, 1)""")


def another_writer(c):
    """Returns a `put` through mount B that a process of its own makes, which no later lock of ours stops."""
    writer = Worker(c)
    return lambda name, byte, count=1: writer.does(f"put({c.b + name!r}, {byte!r} * {count})")
