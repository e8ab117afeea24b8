"""What the kernel answers by itself while its mount is frozen or dead."""
import contextlib, ctypes, fcntl, glob, mmap, os, select, signal, struct, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from harness import background, case, child, error_of, get, libc, put
from helpers.constants import MNT_FORCE, PAGE, SHORT_LEASE
from helpers.containers import Container
from helpers.files import cached_pages
from helpers.processes import is_stopped, wait_until

PROMISE = "N89"


def read_on_a_frozen_mount(c, prepare, with_its_children=False):
    """Another mount replaces and syncs a cached page. The read may wait until its mount is woken, or fail."""
    put(c.b + "/f", b"o" * PAGE)
    time.sleep(3)
    read, got = prepare(os.open(c.a + "/f", os.O_RDONLY)), []
    assert read() == b"o" * PAGE
    mount, (wait, go) = c.pid("mount-0"), os.pipe()
    child(lambda: (os.read(wait, 1), time.sleep(3), os.kill(mount, signal.SIGCONT)))
    writer = os.open(c.b + "/f", os.O_WRONLY)
    os.kill(mount, signal.SIGSTOP)
    if with_its_children:
        for path in glob.glob(f"/proc/{mount}/task/*/children"):
            [os.kill(int(pid), signal.SIGSTOP) for pid in get(path).split()]
    os.write(writer, b"n" * PAGE), os.fsync(writer)
    os.write(go, b"x")
    error_of(lambda: got.append(read()))
    if got not in ([], [b"n" * PAGE]):
        return "after another mount's fsync had returned, a mount whose process was frozen showed the bytes that it had replaced"


@case(*SHORT_LEASE, bug="W22", promise="D40")
def mapping_on_a_frozen_mount_shows_replaced_bytes(c):
    return read_on_a_frozen_mount(c, lambda fd: (lambda pages=mmap.mmap(fd, PAGE, prot=mmap.PROT_READ): pages[:]))


@case(*SHORT_LEASE, bug="W22")
def sendfile_on_a_frozen_mount_sends_replaced_bytes(c):
    def send(fd):
        copy = os.memfd_create("copy")
        return os.pread(copy, os.sendfile(copy, fd, 0, PAGE), 0)

    return read_on_a_frozen_mount(c, lambda fd: lambda: send(fd))


@case(*SHORT_LEASE, bug="W22", promise="D40")
def mapping_on_a_mount_that_is_frozen_with_its_deputy(c):
    """By signals, as a shell or a batch system stops a tree of processes."""
    return read_on_a_frozen_mount(c, lambda fd: (lambda pages=mmap.mmap(fd, PAGE, prot=mmap.PROT_READ): pages[:]), True)


def look_while_the_deputy_cannot_run(c, name):
    """A tracer stands for the pause of their container, since no signal ends its stop."""
    PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
    put(c.b + name, b"o" * PAGE)
    pages = mmap.mmap(os.open(c.a + name, os.O_RDONLY), PAGE, prot=mmap.PROT_READ)
    mount, (wait, go), (is_paused, says) = c.pid("mount-0"), os.pipe(), os.pipe()
    deputies = lambda: subprocess.run(["pgrep", "-P", str(mount), "-x", "fuse-deputy"], capture_output=True).stdout.split()
    assert wait_until(deputies)
    deputy = int(deputies()[0])

    def pause():
        os.kill(mount, signal.SIGSTOP), wait_until(lambda: is_stopped(mount))
        os.write(says, bytes([not any(libc.ptrace(it, deputy, None, None) for it in (PTRACE_SEIZE, PTRACE_INTERRUPT))]))
        os.read(wait, 1), time.sleep(3), os.kill(mount, signal.SIGCONT)

    time.sleep(5)  # The writer gives up its right to buffer.
    assert pages[:1] == b"o"
    pauser = child(pause)
    assert os.read(is_paused, 1) == b"\1", "the deputy cannot be traced"
    os.write(writer := os.open(c.b + name, os.O_WRONLY), b"n" * PAGE), os.fsync(writer)
    os.write(go, b"x")
    seen = pages[:1]
    os.waitpid(pauser, 0)
    return seen


@case(*SHORT_LEASE, bug="W22", promise="D40", fails="always")
def mapping_on_a_mount_whose_deputy_cannot_run(c):
    """The page may be dropped just before the pause, so there are several tries."""
    if any(look_while_the_deputy_cannot_run(c, f"/{n}") != b"n" for n in range(5)):
        return "after another mount's fsync had returned, a mapping on a paused mount showed the bytes that it had replaced"


@case(*SHORT_LEASE, bug="W22")
def sendfile_on_a_frozen_mount_misses_a_synced_append(c):
    put(c.b + "/f", b"o" * PAGE)
    reader, writer, sent = os.open(c.a + "/f", os.O_RDONLY), os.open(c.b + "/f", os.O_WRONLY | os.O_APPEND), []
    c.signal("mount-0", signal.SIGSTOP)
    os.write(writer, b"n"), os.fsync(writer)
    background(lambda: error_of(lambda: sent.append(os.sendfile(os.pipe()[1], reader, PAGE, 1)))).join(3)
    if sent == [0]:
        return "after another mount's fsync had returned, sendfile on a frozen mount ended before what it had appended"


def reads_on_a_dead_mount(c, end):
    """More files are dirty than the watchdog has tasks, and a fetch is in hand for the first page of another."""
    def store():
        pages = [mmap.mmap(os.open(c.a + name, os.O_RDWR), PAGE) for name in dirty]
        for page in pages:
            page[0] = 1
        os.write(says, b"x"), time.sleep(60)

    def stale(read):
        """In a process of its own, since a mapping should give `SIGBUS`."""
        return os.waitpid(child(lambda: read() or os._exit(2)), 0)[1] == 0

    dirty, (has_stored, says), size = [f"/{n}" for n in range(300)], os.pipe(), 16 << 20
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda name: put(c.a + name, b"o" * PAGE), dirty))
    child(store), os.read(has_stored, 1)
    for name in ("/quiet", "/busy"):
        put(c.b + name, b"o" * size)
    quiet, busy = files = [os.open(c.a + name, os.O_RDONLY) for name in ("/quiet", "/busy")]
    ends = [mmap.mmap(fd, PAGE, prot=mmap.PROT_READ, offset=size - PAGE) for fd in files]
    assert [it[:1] for it in ends] == [b"o", b"o"]
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    for block in glob.glob(c.dir + "/store/**", recursive=True):
        error_of(lambda: os.path.getsize(block) >= 1 << 20 and fcntl.fcntl(os.open(block, os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK))
    os.posix_fadvise(busy, 0, PAGE, os.POSIX_FADV_WILLNEED), time.sleep(0.1)
    end()
    for name in ("/quiet", "/busy"):
        os.pwrite(writer := os.open(c.b + name, os.O_WRONLY), b"n" * (PAGE + 1), size - PAGE), os.fsync(writer)
    send = lambda fd, offset: os.sendfile(os.pipe()[1], fd, offset, 1)
    ways = {
        "a mapping showed replaced bytes": lambda: ends[0][:1] == b"o",
        "a mapping showed replaced bytes behind a fetch": lambda: ends[1][:1] == b"o",
        "sendfile sent replaced bytes": lambda: send(quiet, size - PAGE) == 1,
        "sendfile missed an append": lambda: send(quiet, size) == 0,
    }
    if wrong := [symptom for symptom, read in ways.items() if stale(read)]:
        return "after another mount's fsync had returned, " + ", and ".join(wrong)


@case(bug="W90")
def killed_mount_shows_replaced_bytes(c):
    return reads_on_a_dead_mount(c, lambda: c.signal("mount-0", signal.SIGKILL))


@case("--servers", "1", bug="W90", busy=True)
def killed_mount_misses_an_append_behind_a_long_drop(c, meanwhile=lambda watchdog: None):
    """The watchdog's tasks share one processor with a busy loop, so that dropping the pages takes long."""
    size, core = 512 << 20, {min(os.sched_getaffinity(0))}
    put(c.b + "/f", b"")
    os.ftruncate(writer := os.open(c.b + "/f", os.O_WRONLY | os.O_APPEND), size), os.fsync(writer)
    pages = mmap.mmap(reader := os.open(c.a + "/f", os.O_RDONLY), size, prot=mmap.PROT_READ)
    pages[::PAGE]
    time.sleep(3)  # A reader takes its hold only after a while.
    (watchdog,) = [pid for it in glob.glob(f"/proc/{c.pid('mount-0')}/task/*/children") for pid in map(int, get(it).split()) if b"watchdog" in get(f"/proc/{pid}/comm")]
    has_ended = os.pidfd_open(watchdog)
    os.sched_setaffinity(watchdog, core), os.setpriority(os.PRIO_PROCESS, watchdog, 12)
    rival = subprocess.Popen(["taskset", "-c", str(*core), "timeout", "4", "sh", "-c", "while :; do :; done"])
    c.signal("mount-0", signal.SIGKILL)
    meanwhile(watchdog)
    os.write(writer, b"n"), os.fsync(writer), rival.wait()
    assert select.select([has_ended], [], [], 60)[0], "the watchdog does not end"
    if not error_of(os.sendfile, os.pipe()[1], reader, size, 1):
        return "sendfile ended at the old size"


@case("--servers", "1", bug="W90", busy=True)
def killed_mount_misses_an_append_behind_a_task_that_sleeps(c):
    """The watchdog's tasks are stopped for half a second, as if they waited for a thread that has no processor."""

    def pause_the_tasks(watchdog):
        with contextlib.suppress(OSError):  # They may be too quick for us.
            deadline = time.time() + 5
            while not (tasks := get(f"/proc/{watchdog}/task/{watchdog}/children").split()) and time.time() < deadline:
                time.sleep(0.005)
            if not tasks:
                return
            signal.pidfd_send_signal(task := os.pidfd_open(pid := int(tasks[0])), signal.SIGSTOP)
            try:
                while get(f"/proc/{pid}/stat").split()[2] in b"RD":
                    time.sleep(0.02)
                time.sleep(0.5)
            finally:
                signal.pidfd_send_signal(task, signal.SIGCONT)

    return killed_mount_misses_an_append_behind_a_long_drop(c, pause_the_tasks)


@case("--servers", "1", *SHORT_LEASE, bug="W90")
def killed_mount_misses_an_append_to_a_file_that_it_has_open_to_append(c):
    put(c.b + "/f", b"o" * PAGE)
    _, reader = os.open(c.a + "/f", os.O_WRONLY | os.O_APPEND), os.open(c.a + "/f", os.O_RDONLY)
    c.signal("mount-0", signal.SIGKILL)
    os.write(writer := os.open(c.b + "/f", os.O_WRONLY | os.O_APPEND), b"n"), os.fsync(writer)
    sent = []
    error_of(lambda: sent.append(os.sendfile(os.pipe()[1], reader, PAGE, 1)))
    if sent == [0]:
        return "after another mount's fsync had returned, sendfile on a dead mount ended before what it had appended"


def sent(fd, offset):
    with open(os.memfd_create("copy"), "rb") as copy:
        while count := os.sendfile(copy.fileno(), fd, offset, 1 << 20):
            offset += count
        return os.pread(copy.fileno(), 1 << 20, 0)


@case(bug="W22")
def reads_that_waited_for_a_frozen_mount_are_wrong(c):
    """Every other file grows meanwhile."""
    ways = {"sendfile": lambda fd: len(data) if 0 not in (data := sent(fd, 0)) else "zeros", "read": lambda fd: len(os.pread(fd, 9 * PAGE, 0)),
            "lseek": lambda fd: os.lseek(fd, 0, os.SEEK_END), "fstat": lambda fd: os.fstat(fd).st_size}
    files = [(way, size, flags, grows) for way in ways for size in (0, 100, PAGE) for flags in (os.O_RDONLY, os.O_RDWR) for grows in (0, 1)]
    for n, (_, size, _, _) in enumerate(files):
        put(f"{c.b}/{n}", b"o" * size)
    readers = [os.open(f"{c.a}/{n}", flags) for n, (_, _, flags, _) in enumerate(files)]
    writers = [os.open(f"{c.b}/{n}", os.O_WRONLY | os.O_APPEND) for n in range(len(files))]
    wrong, sizes = set(), [file[1] for file in files]

    def look(fd, way, size):
        got = []
        if (error := error_of(lambda: got.append(ways[way](fd)))) or got != [size]:
            wrong.add(f"{way} gave {error or got[0]} for {size} bytes")

    for turn in (1, 2):
        [sent(fd, 0) for fd, file in zip(readers, files) if file[2] == os.O_RDONLY]
        c.signal("mount-0", signal.SIGSTOP)
        # A reader that can write has the right to buffer by now, for which a writer would wait a write lease.
        growths = [10 * (grows and (turn == 1 or flags == os.O_RDONLY)) for _, _, flags, grows in files]
        for thread in [background(lambda fd: (os.write(fd, b"n" * 10), os.fsync(fd)), fd) for fd, it in zip(writers, growths) if it]:
            thread.join()
        sizes = [size + growth for size, growth in zip(sizes, growths)]
        threads = [background(look, fd, file[0], size) for fd, file, size in zip(readers, files, sizes)]
        time.sleep(0.5), c.signal("mount-0", signal.SIGCONT)
        for thread in threads:
            thread.join()
        result, deadline = ctypes.create_string_buffer(256), time.time() + 30
        for fd, size in zip(readers, sizes):
            while libc.statx(fd, b"", 0x1000 | 0x4000, 0x200, result) or struct.unpack_from("Q", result, 40)[0] != size:
                if time.sleep(0.01) or time.time() > deadline:
                    return "the kernel still had a wrong size 30 s after its mount had woken"
        if wrong:
            return ", ".join(sorted(wrong))
        time.sleep(2)


@case("--read-lease", "8s", "--write-lease", "120s", bug="W22", promise="D40")
def frozen_mount_loses_its_old_pages_and_none_of_its_stores(c):
    """One page of the first file is being fetched, which stops a drop. The last was cached before it was opened."""
    size, names = 256 * PAGE, [f"/{n}" for n in range(20)]
    for name in names + ["/stored"]:
        put(c.b + name, b"o" * size)
    get(c.a + names[-1])
    mappings = [mmap.mmap(os.open(c.a + name, os.O_RDONLY), size, access=mmap.ACCESS_COPY) for name in names]
    mappings[0].madvise(mmap.MADV_RANDOM)
    assert all(pages[at] == ord("o") for pages in mappings[:-1] for at in range(0, size, PAGE) if at != 3 * PAGE)
    stored, (wait, go) = mmap.mmap(os.open(c.a + "/stored", os.O_RDWR), size), os.pipe()
    stored[0] = ord("S")
    child(lambda: (os.read(wait, 1), mappings[0][3 * PAGE]))
    c.signal("mount-0", signal.SIGSTOP), os.write(go, b"!")
    for name in names:
        os.write(writer := os.open(c.b + name, os.O_WRONLY), b"n" * size), os.fsync(writer)
    left = [cached_pages(pages) for pages in mappings]
    c.signal("mount-0", signal.SIGCONT)
    if any(left):
        return f"after another mount's fsync had returned, a frozen mount still had so many pages of each file: {left}"
    if any(pages[:] != b"n" * size for pages in mappings) or error_of(stored.flush) or get(c.b + "/stored")[:2] != b"So":
        return "a mount that had been frozen showed old bytes, or had lost a store"


@case("--servers", "1", "--read-lease", "8s", "--write-lease", "120s", bug="W22", promise="D40")
def frozen_mount_keeps_old_pages_behind_many_fetches(c):
    """Each of those stops a drop."""
    names = [f"/{n}" for n in range(600)]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda name: put(c.b + name, b"o" * 2 * PAGE), names))
    files = [os.open(c.a + name, os.O_RDONLY) for name in names]
    for fd in files:
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_RANDOM), os.pread(fd, 1, 0)
    mappings = [mmap.mmap(fd, PAGE, access=mmap.ACCESS_COPY) for fd in files[::40]]
    c.signal("mount-0", signal.SIGSTOP)
    assert wait_until(lambda: is_stopped(c.pid("mount-0")))
    for fd in files:
        os.posix_fadvise(fd, PAGE, PAGE, os.POSIX_FADV_WILLNEED)
    for name in names[::40]:
        os.write(writer := os.open(c.b + name, os.O_WRONLY), b"n"), os.fsync(writer)
    left = sum(map(cached_pages, mappings))
    c.signal("mount-0", signal.SIGCONT)
    if left:
        return f"after another mount's fsync had returned, a frozen mount still had the old page of {left} of {len(mappings)} files"


@case("--servers", "1", "--mounts", "1", bug="W90", promise="D75", kernel="6.12")
def killed_first_process_of_a_container_hangs_its_callers(c):
    """Its watchdog is killed a moment later, with the pid namespace. The mount has dirty pages then."""
    def store():
        pages = [mmap.mmap(os.open(c.a + name, os.O_RDWR), 65536) for name in names]
        for turn in range(1 << 30):
            for it in pages:
                it[turn % 16 * 4096] = 1
            turn == 15 and os.write(says, b"x")
            time.sleep(0.02)

    names, (has_stored, says) = [f"/{n}" for n in range(30)], os.pipe()
    for name in names:
        put(c.a + name, b"o" * 65536)
    container = Container(c)
    c.a = f"/proc/self/fd/{os.open(container.path, os.O_PATH)}"
    container.start(store), os.read(has_stored, 1)
    os.kill(container.pid, signal.SIGKILL)
    (caller := background(error_of, os.stat, c.a + "/nothing")).join(15)
    hangs = caller.is_alive()
    libc.umount2(c.a.encode(), MNT_FORCE)
    if hangs:
        return "15 s after its mount was killed, a stat has neither failed nor returned"
