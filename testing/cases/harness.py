"""What every case uses: the mark `@case`, its cluster, and a few calls. README.md says how to write one."""
import contextlib, ctypes, dataclasses, errno, glob, mmap, os, random, shutil, signal, struct, subprocess, threading, time
from collections.abc import Callable

BATON = os.path.abspath(os.environ.get("BATON", "target/release/baton"))
CLONE_NEWNS, CLONE_NEWNET, MNT_DETACH = 0x20000, 0x40000000, 2
libc = ctypes.CDLL(None, use_errno=True)
WITHOUT_KEEPERS = ("--keepers", "0")
cases = {}


@dataclasses.dataclass(frozen=True)
class Case:
    function: Callable
    up: tuple
    bug: str
    promise: str | None
    small: str | None
    kernel: str | None
    busy: bool
    fails: str | None
    is_twin: bool = False

    @property
    def name(self):
        """Such as `locks::holders::flock_outlives_its_close`."""
        return f"{self.function.__module__}.{self.function.__name__}".replace(".", "::") + "_without_keepers" * self.is_twin


def case(*up, bug, promise=None, small=None, kernel=None, busy=False, fails=None, twin=False):
    """`up` are flags of `baton up`. They may name {dir}, and {small}: a tmpfs of that size. README.md explains the rest."""
    assert fails in (None, "always", "sometimes"), f"a case fails always or sometimes, not {fails!r}"

    def register(function):
        label = promise or function.__globals__.get("PROMISE")
        # An emulated machine takes long to start a process, and its keepers would always be late.
        first = Case(function, (*up, *WITHOUT_KEEPERS) if kernel else up, bug, label, small, kernel, busy, fails)
        for it in [first, dataclasses.replace(first, up=(*up, *WITHOUT_KEEPERS), is_twin=True)] if twin else [first]:
            assert cases.setdefault(it.name, it) is it, f"two cases are called {it.name}"
        return function
    return register


def run(*command, seconds=60):
    try:
        return subprocess.run(command, capture_output=True, timeout=seconds).returncode
    except subprocess.TimeoutExpired:
        return 124


def error_of(function, *arguments):
    """The name of the errno with which the call fails, or None."""
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def put(path, data):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    try:
        os.write(fd, data)
        os.fsync(fd)
    finally:
        os.close(fd)


def get(path):
    with open(path, "rb") as file:
        return file.read()


def background(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def child(function, *arguments):
    """A process that ends with this one."""
    if not (pid := os.fork()):
        libc.prctl(1, signal.SIGKILL)
        try:
            function(*arguments)
            os._exit(0)
        finally:
            os._exit(1)
    return pid


def timed(function, *arguments):
    began = time.time()
    function(*arguments)
    return time.time() - began


def sql(path, statements):
    """What a new sqlite3 process prints, and whether it succeeded."""
    ran = subprocess.run(["sqlite3", "-cmd", ".timeout 5000", path, statements], capture_output=True, text=True, timeout=90)
    return (ran.stdout + ran.stderr).strip(), ran.returncode == 0


def spin():
    while True:
        pass


def busy_core(hogs):
    core = random.choice(sorted(os.sched_getaffinity(0)))
    for _ in range(hogs):
        os.sched_setaffinity(child(spin), [core])
    return core


def threads_of(pid):
    """The name of each thread, by its id. Threads come and go, and one that ends meanwhile is left out."""
    names = {}
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            names[int(thread)] = get(f"/proc/{pid}/task/{thread}/comm").decode().strip()
    return names


def demote(pid, core):
    """As a scheduler does to a render that should use only spare time."""
    os.sched_setaffinity(pid, [core])
    os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))


def uring(write, fd, address, length, offset):
    """One read or write by io_uring. Returns its result."""
    parameters = ctypes.create_string_buffer(120)
    ring = libc.syscall(425, 1, parameters)
    assert ring >= 0, "io_uring is off"
    tail, cqes = struct.unpack_from("I", parameters, 44)[0], struct.unpack_from("I", parameters, 100)[0]
    with mmap.mmap(ring, 4096) as queues, mmap.mmap(ring, 64, offset=0x10000000) as entry:
        struct.pack_into("BBHiQQI", entry, 0, 23 if write else 22, 0, 0, fd, offset, address, length)
        struct.pack_into("I", queues, tail, 1)
        libc.syscall(426, ring, 1, 1, 1, None, ctypes.c_size_t(0))
        result = struct.unpack_from("i", queues, cqes + 8)[0]
    os.close(ring)
    return result


class Bystander:
    """Appends to a file and syncs it, for ever."""

    def __init__(self, path):
        self.fd, self.worst, self.began = os.open(path, os.O_WRONLY | os.O_CREAT), 0, time.time()
        background(self.work)

    def work(self):
        while True:
            self.began = time.time()
            os.write(self.fd, b"x")
            os.fsync(self.fd)
            self.worst = self.longest()
            time.sleep(0.02)

    def longest(self):
        return max(self.worst, time.time() - self.began)


class Cluster:
    """Three servers, three keepers, and mounts `a` and `b`."""

    def __init__(self, folder):
        self.dir, self.small = folder + "/cluster", folder + "/small"
        self.a, self.b = self.dir + "/mnt/0", self.dir + "/mnt/1"

    def baton(self, *arguments, seconds=60):
        return run("env", "BATON_CLUSTER=" + self.dir, BATON, *arguments, seconds=seconds)

    def pid(self, name):
        return int(get(f"{self.dir}/run/{name}.pid"))

    def is_running(self, name):
        try:
            # A thread of another node can be given a dead one's number.
            is_process = f"\nTgid:\t{(pid := self.pid(name))}\n".encode() in get(f"/proc/{pid}/status")
            return is_process and os.path.dirname(self.dir).encode() in get(f"/proc/{pid}/cmdline")
        except OSError:
            return False

    def signal(self, name, which):
        os.kill(self.pid(name), which)

    def times_logged(self, names, words):
        return sum(get(path).count(words.encode()) for path in glob.glob(f"{self.dir}/log/{names}.log"))

    def expire(self, meanwhile=lambda: None, has_claims=True):
        """Freezes mount A past a write lease of 6 s, and wakes it. With claims, it has expired and carried on when this returns."""
        def next_line(names, words):
            before = self.times_logged(names, words)

            def wait():
                end = time.time() + 60
                while has_claims and self.times_logged(names, words) == before:
                    assert time.time() < end, f"{names} has not logged that {words}"
                    time.sleep(0.05)
            return wait

        self.signal("mount-0", signal.SIGSTOP)
        await_expiry, await_recovery = next_line("server-*", "a write lease expired"), next_line("mount-0", "new calls work again")
        meanwhile()
        time.sleep(9), await_expiry()
        self.signal("mount-0", signal.SIGCONT)
        time.sleep(2), await_recovery()

    def prepare_users_mount(self):
        """Returns what starts a mount as a user, and its path. The user gets a device and a binary of their own, since the machine's may be only for root."""
        nobody, binary = 65534, shutil.copy(BATON, self.small)
        address = next(word for word in get(f"/proc/{self.pid('mount-0')}/cmdline").decode().split("\0") if "127." in word)
        os.chmod(os.path.dirname(self.dir), 0o755), os.mkdir(path := self.small + "/other"), os.chown(path, nobody, nobody)
        os.mknod(device := self.small + "/fuse", 0o20600, os.stat("/dev/fuse").st_rdev), os.chown(device, nobody, nobody)
        assert run("mount", "--bind", device, "/dev/fuse") == 0

        def start(user=nobody, **how):
            command = ["setpriv", "--reuid", str(user), "--regid", str(user), "--clear-groups", binary, "mount", "--keyless", address, path]
            return subprocess.Popen(command, env=os.environ | {"HOME": self.small}, **how)

        return start, path

    def fill(self):
        """Something else takes all of the small store's room."""
        run("dd", "if=/dev/zero", f"of={self.small}/filler", "bs=4k", "oflag=append", "conv=notrunc")

    def free(self):
        os.unlink(self.small + "/filler")
        time.sleep(3)
        put(self.a + "/there-is-room", b"x" * 5_000_000)

    def crowd(self):
        """Confines the cluster to four cores, and keeps those busy for as long as this process lives."""
        cores, parent = sorted(os.sched_getaffinity(0))[-4:], os.getpid()
        for path in glob.glob(self.dir + "/run/*.pid"):
            run("taskset", "-a", "-p", "-c", ",".join(map(str, cores)), get(path).strip())
        for _ in range(16):
            if not os.fork():
                os.sched_setaffinity(0, cores)
                while os.getppid() == parent:
                    pass
                os._exit(0)
        return cores

    def destroy(self):
        for path in glob.glob(self.dir + "/run/*.pid"):
            if self.is_running(name := os.path.basename(path)[:-4]):
                self.signal(name, signal.SIGKILL)
        time.sleep(1)
        for mount in glob.glob(self.dir + "/mnt/*") + [self.small]:
            run("umount", "-l", mount)
