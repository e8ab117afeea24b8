"""The ends of files on a mount that is paused or cut off."""
import contextlib, fcntl, glob, json, os, resource, signal, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor
from harness import BATON, background, case, child, error_of, get, libc, put, run, threads_of
from helpers.constants import IN_MEMORY, PAGE, SHORT_LEASE
from helpers.files import WAYS, append, by_sendfile, calls_that_hang_after_outages, copy_by_sendfile, read_by_sendfile, short_reads
from helpers.mounts import another_mount, mount_that_can_be_cut_off
from helpers.processes import soon
from helpers.starving import crowded_core, feed, starved_in

PROMISE = "N89"


@case(bug="W3")
def cut_off_mount_misses_a_synced_append(c, flags=os.O_RDWR):
    other, cut, mend = mount_that_can_be_cut_off(c)
    put(c.b + "/log", b"o" * PAGE)
    reader, writer = os.open(other + "/log", flags), os.open(c.b + "/log", os.O_WRONLY | os.O_APPEND)
    os.read(reader, PAGE)
    cut()
    os.write(writer, b"n" * PAGE)
    os.fsync(writer)
    time.sleep(2)
    if wrong := short_reads(reader, PAGE, b"n" * PAGE, WAYS, lambda: (time.sleep(2), mend())):
        return f"2 s after another mount's fsync had returned, {wrong}"


@case(bug="W3")
def cut_off_appender_misses_a_synced_append(c):
    return cut_off_mount_misses_a_synced_append(c, os.O_RDWR | os.O_APPEND)


def readers_of_an_evicted_writer(c, mount, silence, mend):
    """The mount has the right to buffer each file, and cannot hear that this has ended."""
    changes = {"/appended": (PAGE, b"n" * 100), "/replaced": (0, b"n" * PAGE)}
    evict = subprocess.Popen(["sh", "-c", f"read id && exec {BATON} evict --cluster {c.dir} $id"], stdin=subprocess.PIPE)
    clients = json.loads(subprocess.check_output([BATON, "clients", "--json", "--cluster", c.dir]))["clients"]
    session = next(it["session"] for it in clients if mount in json.dumps(it))
    readers = {name: os.open(mount + name, os.O_RDWR | os.O_CREAT) for name in changes}
    for reader in readers.values():
        os.write(reader, b"o" * PAGE), os.fsync(reader)
        assert by_sendfile(reader, 0, PAGE) == b"o" * PAGE
    silence(), evict.communicate(session.encode() + b"\n")
    assert evict.returncode == 0
    for name, (offset, data) in changes.items():
        os.pwrite(writer := os.open(c.b + name, os.O_WRONLY), data, offset), os.fsync(writer)
    ways = {f"sendfile of the {name[1:]} bytes": lambda *_, it=name: by_sendfile(readers[it], changes[it][0], 100) for name in changes}
    if wrong := short_reads(None, 0, b"n" * 100, ways, lambda: (time.sleep(0.5), mend())):
        return f"after another mount's fsync had returned, something else than what it wrote was sent: {wrong}"


@case(bug="W35")
def cut_off_writer_misses_an_append_after_its_eviction(c):
    return readers_of_an_evicted_writer(c, *mount_that_can_be_cut_off(c))


@case(bug="W35")
def frozen_writer_sends_old_bytes_after_its_eviction(c):
    return readers_of_an_evicted_writer(c, another_mount(c), lambda: c.signal("other", signal.SIGSTOP), lambda: c.signal("other", signal.SIGCONT))


@case(bug="W3")
def mount_that_is_cut_off_again_misses_a_synced_append(c):
    other, cut, mend = mount_that_can_be_cut_off(c)
    put(c.b + "/log", b"o" * PAGE)
    time.sleep(3)
    reader, writer = os.open(other + "/log", os.O_RDONLY), os.open(c.b + "/log", os.O_WRONLY | os.O_APPEND)
    cut(), time.sleep(3)
    size = PAGE + 1
    mend(), os.fstat(reader), time.sleep(2)
    os.write(writer, b"o" * (size - PAGE)), os.fsync(writer), time.sleep(1)
    cut(), os.write(writer, b"n" * PAGE), os.fsync(writer), time.sleep(2)
    if wrong := short_reads(reader, size, b"n" * PAGE, WAYS, lambda: (time.sleep(1), mend())):
        return f"2 s after another mount's fsync had returned, {wrong}"


@case(bug="W30")
def mount_that_is_cut_off_again_behind_a_fetch_misses_a_synced_append(c, size=3 << 20, fetched=0):
    """A lease on the file's block keeps the fetch waiting, and with it the drop of the file's pages."""
    other, cut, mend = mount_that_can_be_cut_off(c)
    put(c.b + "/log", b"o" * size)
    reader, writer = os.open(other + "/log", os.O_RDONLY), os.open(c.b + "/log", os.O_WRONLY | os.O_APPEND)
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    for block in glob.glob(c.dir + "/store/**", recursive=True):
        error_of(lambda: os.path.getsize(block) >= 1 << 20 and fcntl.fcntl(os.open(block, os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK))
    os.posix_fadvise(reader, fetched, PAGE, os.POSIX_FADV_WILLNEED)
    cut(), time.sleep(3), mend(), os.fstat(reader)
    cut(), os.write(writer, b"n"), os.fsync(writer)
    sent = []
    background(error_of, lambda: sent.append(by_sendfile(reader, size, 1))).join(1)
    if sent == [b""]:
        return "after another mount's fsync had returned, sendfile ended before what it had appended"


@case(bug="W30")
def mount_that_is_cut_off_again_behind_a_fetch_of_the_last_page_misses_a_synced_append(c):
    return mount_that_is_cut_off_again_behind_a_fetch_misses_a_synced_append(c, (3 << 20) + 100, 3 << 20)


@case(bug="H76", promise="D17")
def ends_of_files_cannot_be_read_after_two_outages_behind_a_fetch(c):
    """Leases on the blocks keep a fetch of each file's first page waiting, until the ends have been read."""
    other, cut, mend = mount_that_can_be_cut_off(c)
    sizes, got = {f"/{n}": (4 << 20) + n % 2 * 100 for n in range(4)}, {}
    for name in sizes:
        put(c.b + name, b"o" * (3 << 20))
    blocks = [it for it in glob.glob(c.dir + "/store/**", recursive=True) if not error_of(os.stat, it) and os.path.getsize(it) >= 1 << 20]
    writers = [os.open(c.b + name, os.O_WRONLY | os.O_APPEND) for name in sizes]
    for writer, size in zip(writers, sizes.values()):
        os.ftruncate(writer, size), os.fsync(writer)
    readers = {os.open(other + name, os.O_RDONLY): size for name, size in sizes.items()}
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    for block in blocks:
        fcntl.fcntl(os.open(block, os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
    for reader in readers:
        os.posix_fadvise(reader, 0, PAGE, os.POSIX_FADV_WILLNEED)
    cut(), time.sleep(3), mend(), time.sleep(2)
    cut()
    for thread in [background(lambda fd: (os.write(fd, b"n"), os.fsync(fd)), it) for it in writers]:
        thread.join()

    def read(fd, size):
        got[fd] = error_of(lambda: got.update({fd: by_sendfile(fd, size - 2, 3)})) or got[fd]

    for reader in readers.items():
        background(read, *reader)
    mend(), soon(lambda: len(got) == len(readers), 15)
    if (ends := [got.get(fd, "no answer") for fd in readers]) != [b"\0\0n"] * len(readers):
        return f"after the outages had ended, sendfile gave {ends}"


@case("--store", "{small}/store", small="1G", bug="W3")
def cut_off_mount_with_many_open_files_misses_a_synced_append(c):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    (other, cut, mend), names, missed = mount_that_can_be_cut_off(c), [f"/{n}" for n in range(15_000)], []
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(lambda name: os.mknod(c.b + name), names))
        time.sleep(3)
        readers = list(pool.map(lambda name: os.open(other + name, os.O_RDONLY), names))

    def append(name, reader):
        os.write(writer := os.open(c.b + name, os.O_WRONLY), b"n"), os.fsync(writer)
        missed.append(bool(short_reads(reader, 0, b"n", {"sendfile": by_sendfile})))

    cut()
    threads = [background(append, *it) for it in list(zip(names, readers))[::500]]
    time.sleep(4), mend()
    for thread in threads:
        thread.join()
    if any(missed):
        return f"sendfile missed {sum(missed)} of {len(missed)} synced appends, on a mount with {len(names)} files open"


@case(*IN_MEMORY, small="1G", bug="W3", promise="B3")
def open_file_without_a_hold_misses_a_synced_append(c):
    """The servers have little memory only so that the limit on holds is near. Reaching it takes 24,000 commits in a row, so the store is in memory."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    os.environ["BATON_MEMORY"] = "384MiB"
    assert c.baton("down", c.dir) == 0 and c.baton("up", c.dir, "--cache", "16MiB") == 0
    c.baton("balancer", "off")
    put(c.b + "/log", b"o" * PAGE)
    time.sleep(3)
    reader, opened = os.open(c.a + "/log", os.O_RDONLY), 0
    # A mount takes a hold on each open file that another changes.
    take = lambda name: (os.mknod(c.b + name), os.open(c.a + name, os.O_RDONLY), os.chmod(c.b + name, 0o644))
    while opened < 8000 and not error_of(take, f"/{opened}"):
        opened += 1
    writer, missed = os.open(c.b + "/log", os.O_WRONLY | os.O_APPEND), 0
    for n in range(1, 21):
        if error_of(lambda: (os.write(writer, b"n" * PAGE), os.fsync(writer))):
            break
        missed += bool(short_reads(reader, n * PAGE, b"n" * PAGE, {"sendfile": by_sendfile}))
        time.sleep(0.3)
    if missed:
        return f"with no fault, sendfile missed {missed} of 20 synced appends, on a mount with {opened} files open"


@case("--servers", "1", bug="W3", promise="B3", busy=True)
def starved_chmod_hides_a_synced_append(c, flags=os.O_RDONLY):
    core = crowded_core()
    for n in range(6):
        put(f"{c.b}/{n}", b"o" * PAGE)
        reader, writer = os.open(f"{c.a}/{n}", flags), os.open(f"{c.b}/{n}", os.O_WRONLY | os.O_APPEND)
        starved_in(c, core, os.fchmod, reader, 0o664)
        os.write(writer, b"n" * PAGE)
        os.fsync(writer)
        if wrong := short_reads(reader, PAGE, b"n" * PAGE, {"sendfile": by_sendfile}):
            return f"after another mount's fsync had returned, {wrong}, because a chmod had had no processor"


@case("--servers", "1", bug="W3", promise="B3", busy=True)
def synced_append_is_missed_when_a_starved_chmod_runs_at_last(c):
    core, sink = crowded_core(), os.open("/dev/null", os.O_WRONLY)
    for n in range(3):
        put(f"{c.b}/{n}", b"o" * PAGE)
        reader, writer = os.open(f"{c.a}/{n}", os.O_RDONLY), os.open(f"{c.b}/{n}", os.O_WRONLY | os.O_APPEND)
        late = starved_in(c, core, os.fchmod, reader, 0o664)
        os.write(writer, b"n" * PAGE), os.fsync(writer)
        feed(late)
        end, counts = time.time() + 0.5, set()
        while time.time() < end:
            error_of(lambda: counts.add(os.sendfile(sink, reader, PAGE, 1)))
        if 0 in counts:
            return "after another mount's fsync had returned, sendfile ended before what it had appended"


@case("--servers", "1", bug="W3", promise="B3", busy=True)
def starved_chmod_hides_a_synced_append_from_a_writer(c):
    return starved_chmod_hides_a_synced_append(c, os.O_RDWR)


SLOW_LOOKS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/syscall.h>
extern int access(const char *, int), usleep(unsigned);
static long (*real)(long, ...);
__attribute__((constructor)) static void find(void) { real = dlsym(RTLD_NEXT, "syscall"); }
long syscall(long number, long a, long b, long c, long d, long e, long f) {
    if (number == SYS_open_by_handle_at && !access(getenv("SLOW_IF"), 0)) usleep(1200000);
    return real(number, a, b, c, d, e, f);
}"""


@case("--servers", "1", bug="H31", promise="D17")
def reads_never_end_if_each_look_at_the_size_is_slow(c):
    """As on a starved mount, whose looks wait for each other."""
    put(c.dir + "/slow.c", SLOW_LOOKS.encode()), put(c.b + "/f", b"o" * 5000)
    assert run("gcc", "-shared", "-fPIC", "-o", c.dir + "/slow.so", c.dir + "/slow.c") == 0
    other = another_mount(c, env=os.environ | {"LD_PRELOAD": c.dir + "/slow.so", "SLOW_IF": c.dir + "/slow"})
    reader, sent = os.open(other + "/f", os.O_RDONLY), []
    c.signal("server-0", signal.SIGSTOP), time.sleep(3)
    put(c.dir + "/slow", b"")
    sending = background(lambda: sent.append(by_sendfile(reader, 0, 9000)))
    time.sleep(0.5), c.signal("server-0", signal.SIGCONT), sending.join(30)
    if sent != [b"o" * 5000]:
        return "30 s after the outage, sendfile had not given the file"


@case("--store", "{small}/store", small="1G", bug="H31", promise="D17", busy=True, fails="sometimes")
def starved_mount_is_slow_to_serve_the_reads_that_waited(c):
    servers = lambda how: [c.signal(f"server-{n}", how) for n in range(3)]
    for n in range(200):
        put(f"{c.b}/{n}", b"o" * 5000)
    readers = [os.open(f"{c.a}/{n}", os.O_RDONLY) for n in range(200)]
    servers(signal.SIGSTOP), time.sleep(3)
    threads = [background(error_of, by_sendfile, fd, 0, 2 * PAGE) for fd in readers]
    run("taskset", "-a", "-p", "-c", str(crowded_core(64)), str(c.pid("mount-0"))), servers(signal.SIGCONT)
    soon(lambda: not any(it.is_alive() for it in threads), 4)
    if waiting := sum(it.is_alive() for it in threads):
        return f"4 s after an outage, {waiting} of {len(threads)} calls of sendfile were still waiting"


@case("--store", "{small}/store", small="1G", bug="H31", promise="D17")
def outage_costs_each_waiting_read_many_requests(c):
    """On a starved mount, each takes its time. Each of the gate's three groups can take two, and the attributes and the bytes one each."""
    servers, requests, sent = lambda how: [c.signal(f"server-{n}", how) for n in range(3)], lambda: int(os.getxattr(c.a, "fuse.requests")), []
    for n in range(200):
        put(f"{c.b}/{n}", b"o" * 5000)
    readers, before = [os.open(f"{c.a}/{n}", os.O_RDONLY) for n in range(200)], requests()
    servers(signal.SIGSTOP), time.sleep(3)
    threads = [background(lambda fd: sent.append(by_sendfile(fd, 0, 5000)), fd) for fd in readers]
    time.sleep(1), servers(signal.SIGCONT)
    for thread in threads:
        thread.join()
    if sent != [b"o" * 5000] * len(readers):
        return "some calls failed, or gave other bytes"
    if (each := (requests() - before) / len(readers)) > 8.5:
        return f"each call of sendfile that had waited through an outage took {each:.1f} requests"


def begin(function, *arguments):
    """Starts a call. The function that is returned waits for it, and gives None if it has failed."""
    answers = []
    thread = background(lambda: error_of(lambda: answers.append(function(*arguments))))
    return lambda: thread.join(60) or (answers or [None])[0]


def read_through_a_pause(c, read, old, change):
    """Mount B has files open that it has not read. It is paused for about three seconds, in which A changes
    and syncs them. Only then do the reads begin, and each of them waits for B. Returns what they got."""
    names = [f"/frame{n}" for n in range(40)]
    for name in names:
        put(c.a + name, old)
    fds = [os.open(c.b + name, os.O_RDONLY) for name in names]
    time.sleep(1)
    c.signal("mount-1", signal.SIGSTOP)
    for name in names:
        change(c.a + name)
    reads = [begin(read, fd) for fd in fds]
    time.sleep(1)
    c.signal("mount-1", signal.SIGCONT)
    return [got for it in reads if (got := it()) is not None]


@case(*IN_MEMORY, small="1G", bug="W2", promise="B3")
def sendfile_invents_zeros_after_a_pause(c):
    new = b"n" * 5000
    wrong = [it for it in read_through_a_pause(c, copy_by_sendfile, b"o" * 100_000, lambda path: put(path, new)) if it != new]
    if wrong:
        return f"{len(wrong)} of 40 files that had been rewritten and synced with 5000 bytes were sent with up to {max(it.count(0) for it in wrong)} zeros after them"


@case(*IN_MEMORY, small="1G", bug="W2", promise="B3")
def sendfile_misses_a_synced_append_after_a_pause(c):
    old, more = b"o" * 100_000, b"n" * 50_000
    wrong = [it for it in read_through_a_pause(c, copy_by_sendfile, old, lambda path: append(path, more)) if it != old + more]
    if wrong:
        return f"{len(wrong)} of 40 files were sent with {len(wrong[0])} bytes, though 150000 had been synced before the call began"


@case(*SHORT_LEASE, *IN_MEMORY, small="1G", bug="W2", promise="D23")
def read_invents_zeros_in_place_of_lost_writes(c):
    """The unsynced appends may be lost, and a read may fail. But nobody has written a zero."""
    for attempt in range(3):
        paths = [f"{c.a}/log{attempt}.{n}" for n in range(60)]
        for path in paths:
            put(path, b"x" * 300_000)
        time.sleep(3)
        writers = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in paths]
        readers = [os.open(path, os.O_RDONLY) for path in paths]
        for fd in writers:
            os.write(fd, b"x")
            os.fsync(fd)
        for fd in writers:
            os.write(fd, b"y" * 79)
            os.fstat(fd)
        reads = []
        c.expire(lambda: reads.extend(begin(os.pread, fd, 300_080, 0) for fd in readers))
        if wrong := [got for it in reads if (got := it()) and 0 in got]:
            return f"{len(wrong)} of 60 reads returned {len(wrong[0])} bytes that end in {wrong[0].count(0)} zeros, which nobody wrote"
        for fd in writers + readers:
            error_of(os.close, fd)


def by_splice(fd):
    """A pipe holds the kernel's own page, so this also sees what is done to that just after the call."""
    ends = os.pipe()
    try:
        count = os.splice(fd, ends[1], PAGE, offset_src=0)
        time.sleep(0.05)
        return os.read(ends[0], count) if count else b""
    finally:
        os.close(ends[0]), os.close(ends[1])


@case(*IN_MEMORY, small="1G", bug="W3")
def outage_changes_what_an_untouched_file_seems_to_hold(c):
    ways = {"sendfile": lambda fd: len(read_by_sendfile(fd)), "read": lambda fd: len(os.pread(fd, 9 * PAGE, 0)),
            "lseek": lambda fd: os.lseek(fd, 0, os.SEEK_END), "fstat": lambda fd: os.fstat(fd).st_size}
    files = [(way, size, flags) for way in ways for size in (0, 100, PAGE) for flags in (os.O_RDONLY, os.O_RDWR)]
    for n, (_, size, _) in enumerate(files):
        put(f"{c.a}/{n}", b"o" * size)
    time.sleep(3)
    wrong, is_over = set(), threading.Event()

    def look(fd, way, size, pause):
        while not is_over.wait(pause):
            got = []
            if (error := error_of(lambda: got.append(ways[way](fd)))) or got != [size]:
                wrong.add(f"{way} gave {error or got[0]} for {size} bytes")

    threads = [background(look, os.open(f"{c.b}/{n}", flags), way, size, (0.002, 0.002, 0.7)[n % 5 % 3]) for n, (way, size, flags) in enumerate(files)]
    for _ in range(3):
        for how, seconds in ((signal.SIGSTOP, 2.5), (signal.SIGCONT, 2)):
            for server in range(3):
                c.signal(f"server-{server}", how)
            time.sleep(seconds)
    is_over.set()
    for thread in threads:
        thread.join()
    return ", ".join(sorted(wrong)) or None


@case(*IN_MEMORY, small="1G", bug="W2", promise="D17")
def reads_hang_after_an_outage(c):
    return calls_that_hang_after_outages(c, syncs=True)


@case(*IN_MEMORY, small="1G", bug="H31", promise="D17")
def starved_mount_runs_out_of_threads_during_an_outage(c):
    """A mount that finds that it has stood still drops all pages, and each such drop waits for a fetch."""
    paths, sent = [f"/{n}" for n in range(40)], []
    for path in paths:
        put(c.a + path, b"o" * 5000)
    readers = [os.open(c.b + path, os.O_RDONLY) for path in paths]
    for server in range(3):
        c.signal(f"server-{server}", signal.SIGSTOP)
    time.sleep(3)
    threads = [background(lambda fd: sent.append(read_by_sendfile(fd)), fd) for fd in readers]
    for _ in range(25):
        for how, seconds in ((signal.SIGSTOP, 0.2), (signal.SIGCONT, 0.15)):
            c.signal("mount-1", how)
            time.sleep(seconds)
    waiting = 0
    for thread in threads_of(c.pid("mount-1")):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            waiting += b"invalidate_inode_pages2" in get(f"/proc/{thread}/stack")
    for server in range(3):
        c.signal(f"server-{server}", signal.SIGCONT)
    for thread in threads:
        thread.join()
    if waiting > 12 * len(paths):
        return f"{waiting} threads were waiting for the pages of {len(paths)} files"
    if sent != [b"o" * 5000] * len(paths):
        return "some calls failed, or gave other bytes"


@case(*IN_MEMORY, small="1G", bug="W30")
def reads_that_waited_through_an_outage_give_zeros_for_an_append(c):
    """The appends land while mount B catches up. Some of the files have a `stat` waiting too."""
    paths, wrong = [f"/{n}" for n in range(48)], []
    for path in paths:
        put(c.a + path, b"o" * 100)
    writers = [os.open(c.a + path, os.O_WRONLY | os.O_APPEND) for path in paths]
    readers = [os.open(c.b + path, (os.O_RDWR, os.O_RDWR, os.O_RDONLY)[n % 3]) for n, path in enumerate(paths)]

    def send(fd, least):
        got = []
        if (error := error_of(lambda: got.append(by_splice(fd)))) or 0 in got[0] or len(got[0]) < least:
            wrong.append(error or f"{len(got[0])} bytes of at least {least}, with {got[0].count(0)} zeros")

    def write(fd):
        for _ in range(20):
            os.write(fd, b"n" * 10)

    for _ in range(6):
        sizes = [os.fstat(fd).st_size for fd in readers]
        time.sleep(1)
        for server in range(3):
            c.signal(f"server-{server}", signal.SIGSTOP)
        time.sleep(2.5)
        threads = [background(send, *it) for it in zip(readers, sizes)]
        threads += [background(os.fstat, fd) for fd in readers[::4]] + [background(os.stat, c.b + path) for path in paths[1::4]]
        threads += [background(write, fd) for fd in writers]
        time.sleep(0.2)
        for server in range(3):
            c.signal(f"server-{server}", signal.SIGCONT)
        for thread in threads:
            thread.join()
        if wrong:
            return f"splice gave {wrong[0]}, and {len(wrong) - 1} others were wrong too"


@case(*IN_MEMORY, small="1G", bug="H30", promise="D15")
def unmount_hangs_behind_the_readahead_of_a_killed_reader(c):
    paths, servers = [f"/{n}" for n in range(8)], [f"server-{n}" for n in range(3)]
    for path in paths:
        put(c.a + path, b"o" * 100_000)
    (opened, say), (wait, go) = os.pipe(), os.pipe()
    readers = [child(lambda: (fd := os.open(c.b + path, os.O_RDONLY), os.write(say, b"x"), os.read(wait, 1), read_by_sendfile(fd))) for path in paths]
    for _ in paths:
        os.read(opened, 1)
    for server in servers:
        c.signal(server, signal.SIGSTOP)
    time.sleep(2.5), os.write(go, b"x" * len(paths)), time.sleep(1)
    for reader in readers:
        os.kill(reader, signal.SIGKILL)

    def unmount():
        while libc.umount2(c.b.encode(), 0):
            time.sleep(0.05)

    unmounting = background(unmount)
    time.sleep(1)
    for server in servers:
        c.signal(server, signal.SIGCONT)
    if unmounting.join(30) or unmounting.is_alive():
        return "umount had not returned 30 s after the outage"
