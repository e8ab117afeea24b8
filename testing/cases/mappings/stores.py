"""Stores into shared mappings, beside other mounts' writes."""
import ctypes, errno, mmap, os, random, resource, select, signal, struct, threading, time
from harness import background, case, child, error_of, get, libc, put
from helpers.constants import IN_MEMORY, MS_SYNC, PAGE, SHORT_LEASE
from helpers.files import address_of, mapped, send
from helpers.processes import pauser
from helpers.shards import freeze_a_reader

PROMISE = "N96"
MAP_FIXED = 0x10
MREMAP_TO = 3


@case(bug="L1")
def two_mounts_store_and_a_synced_write_is_undone(c):
    """There is no fault."""
    put(c.a + "/f", b"0" * 2 * PAGE)
    ours, theirs, fd = mapped(c.a + "/f", 2 * PAGE), mapped(c.b + "/f", 2 * PAGE), os.open(c.b + "/f", os.O_WRONLY)
    ours[:100] = b"A" * 100
    theirs[PAGE:PAGE + 1] = b"x"
    if error_of(lambda: (os.pwrite(fd, b"B" * 100, 0), os.fsync(fd))):
        return None
    error_of(ours.flush)
    if (left := get(c.b + "/f").count(b"B")) != 100:
        return f"{left} of 100 synced bytes are left: another mount's older store replaced them"


@case(bug="L1")
def store_outlasts_a_truncate(c):
    put(c.a + "/f", b"0" * 2 * PAGE)
    ours, theirs = mapped(c.a + "/f", 2 * PAGE), mapped(c.b + "/f", 2 * PAGE)
    ours[PAGE:PAGE + 100] = b"A" * 100
    theirs[:1] = b"x"
    if error_of(put, c.b + "/f", b"new"):
        return None
    error_of(ours.flush)
    if (found := get(c.b + "/f")) != b"new":
        return f"a file was rewritten with 3 bytes and synced, and an older store then made it {len(found)} bytes long"


@case(bug="L1")
def store_of_a_paused_mount_undoes_a_synced_write(c):
    pause = pauser(c, 4, "mount-0")
    put(c.a + "/f", b"0" * PAGE)
    time.sleep(1)
    pages = mapped(c.a + "/f", PAGE)
    pages[:100] = b"A" * 100
    pause()
    fd = os.open(c.b + "/f", os.O_WRONLY)
    if error_of(lambda: (os.pwrite(fd, b"B" * 100, 0), os.fsync(fd))):
        return None
    time.sleep(6)
    error_of(pages.flush)
    if (left := get(c.b + "/f").count(b"B")) != 100:
        return f"{left} of 100 synced bytes are left: an older store of a mount that stood still for 4 s replaced them"


@case("--mounts", "3", "--store", "{small}/store", small="200M", bug="W14", promise="D39")
def readers_miss_kept_stores(c):
    third, (wait, go) = c.dir + "/mnt/2", os.pipe()

    def keep_full():
        os.read(wait, 1)
        while True:
            c.fill()
            time.sleep(0.02)

    filler = child(keep_full)
    put(c.a + "/f", b"0" * 2 * PAGE)
    os.pwrite(os.open(c.a + "/f", os.O_WRONLY), b"x", PAGE)
    c.signal("mount-0", signal.SIGKILL)
    pages = mapped(c.b + "/f", PAGE)
    pages[:100] = b"B" * 100
    os.write(go, b"x")
    time.sleep(0.5)
    background(error_of, os.mkdir, third + "/d").join(3)
    time.sleep(2)
    unmapping = background(libc.munmap, ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(pages))), PAGE)
    unmapping.join(6)
    os.kill(filler, signal.SIGKILL)
    time.sleep(0.5)
    os.unlink(c.small + "/filler")
    unmapping.join()
    time.sleep(3)
    got = []
    if not error_of(lambda: got.append(get(third + "/f"))) and got[0][:100] != b"B" * 100:
        return "3 s after munmap had returned and the store had room again, a read missed the mapping's stores"


@case(bug="W17", promise="D9")
def every_sync_of_a_part_covers_all_stores(c):
    size = 12 * PAGE

    def through(flags, act):
        return lambda path, _: act(os.open(path, flags))

    put(c.a + "/x", b"x" * PAGE)
    ways = {
        "O_SYNC": through(os.O_RDWR | os.O_SYNC, lambda fd: os.pwrite(fd, b"x", 0)),
        "O_DSYNC": through(os.O_WRONLY | os.O_DSYNC, lambda fd: os.pwrite(fd, b"x", 0)),
        "RWF_DSYNC": through(os.O_RDWR, lambda fd: os.pwritev(fd, [b"x"], 0, os.RWF_DSYNC)),
        "copy_file_range": through(os.O_WRONLY | os.O_SYNC, lambda fd: os.copy_file_range(os.open(c.a + "/x", os.O_RDONLY), fd, PAGE)),
        "msync": lambda _, pages: pages.flush(PAGE, PAGE),
    }
    mappings = []
    for way in ways:
        put(path := f"{c.a}/{way}", bytes(size))
        mappings.append(pages := mapped(path, size))
        pages[:] = b"x" * size
        ways[way](path, pages)
    c.signal("mount-0", signal.SIGKILL)
    if lacking := [way for way in ways if get(f"{c.b}/{way}") != b"x" * size]:
        return f"after {' and '.join(lacking)} and the mount's death, the file lacks stores that this mount had made"


@case("--read-lease", "500ms", "--write-lease", "2s", bug="L1")
def take_back_that_outlasts_a_write_lease(c):
    """The mount is let run for only moments at a time. The writer may fail meanwhile, but nothing may be lost."""
    size = 64 << 20
    put(c.a + "/f", b""), os.truncate(c.a + "/f", size)
    pages, fd = mapped(c.a + "/f", size), os.open(c.b + "/f", os.O_WRONLY)
    pages[::PAGE] = b"A" * (size // PAGE)

    def slow_down():
        for _ in range(40):
            c.signal("mount-0", signal.SIGSTOP), time.sleep(0.1)
            c.signal("mount-0", signal.SIGCONT), time.sleep(0.02)

    slowing = background(slow_down)
    while error_of(lambda: (os.pwrite(fd, b"B", size - PAGE), os.fsync(fd))):
        time.sleep(0.1)
    slowing.join()
    if error_of(pages.flush) or get(c.b + "/f")[::PAGE] != b"A" * (size // PAGE - 1) + b"B":
        return "a mount that was slow to write its mapping back has lost stores, or undone a synced write"


@case(bug="L1")
def no_mapping_hides_from_a_read_that_brings_its_page(c):
    """Another process fetches the page, so the store makes no request. Then the other mount overwrites it."""
    libc.mmap.restype = ctypes.c_void_p

    def map_and_close(path, access=mmap.PROT_READ | mmap.PROT_WRITE):
        address = libc.mmap(None, ctypes.c_size_t(PAGE), access, mmap.MAP_SHARED, fd := os.open(path, os.O_RDWR), ctypes.c_long(0))
        os.close(fd)
        return ctypes.c_void_p(address)

    def store(address):
        assert libc.mprotect(address, ctypes.c_size_t(PAGE), mmap.PROT_READ | mmap.PROT_WRITE) == 0
        ctypes.memmove(address, b"SS", 2)
        wait()
        os.write(answer, b"%d" % libc.msync(address, ctypes.c_size_t(PAGE), 4))

    def plain(path, *access):
        address = map_and_close(path, *access)
        wait(), store(address)

    def without_its_first_thread(path):
        address = map_and_close(path)
        background(lambda: (time.sleep(0.2), wait(), store(address)))
        libc.syscall(60, 0)

    def made_afterwards(path):
        os.open(path, os.O_RDWR), wait(), store(map_and_close(path))

    (asked, ask), (answered, answer) = os.pipe(), os.pipe()
    wait = lambda: (os.write(answer, b"!"), os.read(asked, 1))
    go_on = lambda: (os.write(ask, b"!"), os.read(answered, 2))[1]
    ways = {"untouched": plain, "read-only at first": lambda path: plain(path, mmap.PROT_READ),
            "of a process without its first thread": without_its_first_thread, "made afterwards": made_afterwards}
    for way, act in ways.items():
        put(f"{c.b}/{way}", b"0" * PAGE)
        reader = os.open(f"{c.a}/{way}", os.O_RDONLY)
        child(act, f"{c.a}/{way}"), os.read(answered, 1)
        assert send(reader) == b"0" * PAGE
        go_on()
        os.pwrite(theirs := os.open(f"{c.b}/{way}", os.O_WRONLY), b"W", 0), os.fsync(theirs)
        if (outcome := (go_on(), get(f"{c.b}/{way}")[:3])) != (b"0", b"WS0"):
            return f"a store into a mapping {way} was lost, or undid a later write: {outcome}"


@case(bug="L1")
def mappings_that_are_made_beside_reads_keep_their_stores(c):
    """Each `mmap` takes a while to drop the pages, and meanwhile the first is fetched again."""
    size = 8 << 20
    put(c.b + "/f", bytes(size))
    reader, both, theirs = os.open(c.a + "/f", os.O_RDONLY), os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_WRONLY)

    def keep_sending(size):
        while True:
            send(reader, size)

    child(keep_sending, size), child(keep_sending, PAGE)
    for n in range(1, 41):
        time.sleep(random.random() / 10)
        with mmap.mmap(both, size) as pages:
            time.sleep(random.random() / 10)
            pages[:2] = bytes([n, n])
            os.pwrite(theirs, b"W", 0), os.fsync(theirs)
            if error_of(pages.flush) or get(c.b + "/f")[:2] != b"W" + bytes([n]):
                return "a store into a new mapping was lost, or undid a later write"


@case("--write-lease", "120s", bug="L1")
def mapping_that_keeps_moving_keeps_its_stores(c):
    """It moves back and forth, past many others, while a `sendfile` of its page waits for a slow writer."""
    word, between = ctypes.c_long, 300
    libc.mmap.restype = libc.mremap.restype = word
    put(c.b + "/f", bytes(PAGE))
    reader, both, theirs = os.open(c.a + "/f", os.O_RDONLY), os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_WRONLY)
    low = libc.mmap(None, word((2 * between + 3) * PAGE), 0, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, word(0))
    for n in range(1, between + 1):
        libc.mprotect(word(low + 2 * n * PAGE), word(PAGE), mmap.PROT_READ)
    places, (asked, ask), (answered, answer) = [low, low + (2 * between + 2) * PAGE], os.pipe(), os.pipe()

    def keep_sending():
        while os.read(asked, 1):
            send(reader), os.write(answer, b"!")

    child(keep_sending)
    for n in range(1, 9):
        assert libc.mmap(word(places[0]), word(PAGE), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | MAP_FIXED, both, word(0)) == places[0]
        os.pwrite(theirs, b"W", 1), c.signal("mount-1", signal.SIGSTOP), os.write(ask, b"!")
        (waking := threading.Timer(2.5, c.signal, ["mount-1", signal.SIGCONT])).start()
        while not select.select([answered], [], [], 0)[0]:
            assert libc.mremap(word(places[0]), word(PAGE), word(PAGE), MREMAP_TO, word(places[1])) != -1
            places.reverse()
        os.read(answered, 1), waking.join()
        ctypes.memset(places[0], n, 1)
        if libc.msync(word(places[0]), word(PAGE), 4) != 0 or get(c.b + "/f")[0] != n:
            return f"store {n} into a mapping that had been moved was lost"


@case("--write-lease", "120s", bug="L1")
def mapping_through_a_stacked_file_system_keeps_its_stores(c):
    """The other is one file that FUSE passes through, so `/proc` shows no mapping of ours. A slow writer holds each fault up."""
    INIT, GETATTR, OPEN, BACKING_OPEN = 26, 3, 14, 0x4010e501
    put(c.a + "/f", bytes(PAGE)), put(upper := c.dir + "/upper", b"")
    device, both, theirs = os.open("/dev/fuse", os.O_RDWR), os.open(c.a + "/f", os.O_RDWR), os.open(c.b + "/f", os.O_WRONLY)
    assert libc.mount(b"upper", upper.encode(), b"fuse", 0, b"fd=%d,rootmode=100000,user_id=0,group_id=0" % device) == 0

    def answer(answers):
        _, operation, number = struct.unpack_from("IIQ", os.read(device, 1 << 21))
        body = answers.get(operation, b"")
        os.write(device, struct.pack("IiQ", 16 + len(body), 0 if body else -errno.ENOSYS, number) + body)

    def serve():
        while True:
            answer({GETATTR: struct.pack("16xQQ44xII20x", 1, PAGE, 0o100644, 1), OPEN: struct.pack("QIi", 0, 1 << 7, backing)})

    answer({INIT: struct.pack("4I4xI8xII24x", 7, 40, 0, 1 << 30, PAGE, 1 << 5, 1)})
    if (backing := libc.ioctl(device, BACKING_OPEN, struct.pack("i12x", both))) < 0:
        return print("this kernel passes no file through")
    child(serve), os.close(device)
    for n in range(1, 5):
        with mapped(upper, PAGE) as pages:
            os.pwrite(theirs, b"W", 1), c.signal("mount-1", signal.SIGSTOP)
            (waking := threading.Timer(2.5, c.signal, ["mount-1", signal.SIGCONT])).start()
            ctypes.memset(address_of(pages), n, 1), waking.join()
            if error_of(pages.flush) or get(c.b + "/f")[:2] != bytes([n]) + b"W":
                return "a store through a file system that is stacked on the mount was lost"


@case(bug="L31", promise="D9")
def msync_of_a_part_of_a_file_that_has_grown(c):
    """Nothing has asked for the new size."""
    libc.mmap.restype = ctypes.c_void_p
    ways = {"write": lambda fd: os.pwrite(fd, bytes(PAGE), PAGE), "fallocate": lambda fd: os.posix_fallocate(fd, 0, 2 * PAGE)}
    for way, lengthen in ways.items():
        put(f"{c.a}/{way}", bytes(PAGE))
        pages = libc.mmap(None, ctypes.c_size_t(2 * PAGE), 3, mmap.MAP_SHARED, fd := os.open(f"{c.a}/{way}", os.O_RDWR), ctypes.c_long(0))
        lengthen(fd), ctypes.memmove(pages + PAGE, b"S", 1)
        assert libc.msync(ctypes.c_void_p(pages), ctypes.c_size_t(PAGE), MS_SYNC) == 0
    c.signal("mount-0", signal.SIGKILL)
    for way in ways:
        if b"S" not in get(f"{c.b}/{way}"):
            return f"after a {way}, msync of the first page returned 0, and a store into the second was lost with the mount"


@case("--servers", "1", "--mounts", "3", bug="L32", promise="D9")
def killed_write_takes_a_later_store_with_it(c):
    """The write has been made, and is waiting for a frozen mount to catch up."""
    for name in "abc":
        put(f"{c.a}/{name}", b"o" * PAGE)
        fd, (wait, go) = os.open(f"{c.a}/{name}", os.O_RDWR), os.pipe()
        writer, pages = child(lambda: (os.read(wait, 1), os.pwrite(fd, b"K", 100))), mmap.mmap(fd, 0)
        pages[0], os.pwrite(fd, b"x", 200)
        frozen, third = (os.open(f"{c.dir}/mnt/{n}/{name}", os.O_RDONLY) for n in (1, 2))
        os.pread(frozen, 1, 0), c.signal("mount-1", signal.SIGSTOP), os.write(go, b"!")
        while os.pread(third, 1, 100) != b"K":
            time.sleep(0.01)
        os.kill(writer, signal.SIGKILL)
        while not os.waitpid(writer, os.WNOHANG)[0]:
            pages[0]
        pages[1:2] = b"S"
        pages.madvise(mmap.MADV_DONTNEED), pages[0], c.signal("mount-1", signal.SIGCONT), pages.flush()
        if os.pread(third, 1, 1) != b"S":
            return "a process was killed in a write, and another's later store into that page was lost, though msync returned 0"
        os.close(frozen), os.close(third)


@case(bug="W17", promise="D39")
def read_sees_its_own_mounts_store_beside_syncfs(c):
    size, end = 24000, time.time() + 5
    put(c.a + "/f", bytes(16 * PAGE))
    readers, pages = [os.open(c.a + "/f", flags) for flags in (os.O_RDONLY, os.O_RDWR)], mapped(c.a + "/f", 16 * PAGE)

    def keep_syncing():
        while True:
            libc.syncfs(readers[0]), time.sleep(random.random() / 100)

    def keep_storing():
        theirs = mapped(c.b + "/f", 16 * PAGE)
        while True:
            theirs[random.randrange(8 * PAGE, 16 * PAGE)] = random.randrange(256)
            time.sleep(random.random() / 20)

    child(keep_syncing), child(keep_storing)
    while time.time() < end:
        pages[100:100 + size] = stored = os.urandom(size)
        time.sleep(random.choice([0, random.random() / 200]))
        if os.pread(random.choice(readers), size, 100) != stored:
            return "a read missed a store that had ended on its own mount"


def store_in_a_child(paths):
    """A program maps these files, stores "old" into each, and goes on running without msync."""
    def program():
        resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))
        mappings = [mmap.mmap(os.open(path, os.O_RDWR), 8192) for path in paths]
        for pages in mappings:
            pages[5000:5003] = b"old"
        os.write(ready, b"!")
        time.sleep(999)

    wait, ready = os.pipe()
    pid = child(program)
    os.read(wait, 1)
    time.sleep(1)
    return pid


def end(pid):
    os.kill(pid, signal.SIGKILL)
    os.waitpid(pid, 0)
    time.sleep(2)


@case(*SHORT_LEASE, *IN_MEMORY, small="1G", bug="L1")
def frozen_mounts_old_store_undoes_a_synced_write(c):
    """Mount B is away for two and a half write leases. Its unsynced store may be lost, or may come first."""
    put(c.a + "/f", b"0" * 8192)
    program = store_in_a_child([c.b + "/f"])
    c.signal("mount-1", signal.SIGSTOP)
    time.sleep(15)
    put(c.a + "/f", b"N" * 8192)
    c.signal("mount-1", signal.SIGCONT)
    time.sleep(3)
    end(program)
    if (got := get(c.a + "/f")) != b"N" * 8192:
        return f"a file was rewritten and synced, and then a mount that had been frozen for 15 s put {got[5000:5003]} into it"


@case(*IN_MEMORY, small="1G", bug="L1")
def old_stores_undo_synced_writes_with_no_fault(c):
    """With 300 files all is well on idle cores."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))
    names, synced = [f"/f{n}" for n in range(700)], []
    for name in names:
        put(c.a + name, b"0" * 8192)
    program = store_in_a_child([c.b + name for name in names])
    time.sleep(1)

    def overwrite(name, fd):
        if not error_of(os.pwrite, fd, b"N" * 8192, 0) and not error_of(os.fsync, fd):
            synced.append(name)

    for thread in [background(overwrite, *it) for it in [(name, os.open(c.a + name, os.O_WRONLY)) for name in names]]:
        thread.join()
    end(program)
    if undone := sum(get(c.a + name) != b"N" * 8192 for name in synced):
        return f"{undone} of {len(synced)} files that were overwritten and synced hold what another mount had stored two seconds before"


@case(*SHORT_LEASE, *IN_MEMORY, small="1G", bug="W17", promise="D9")
def osync_write_leaves_out_stores_into_a_mapping(c):
    put(c.a + "/f", bytes(50_000))
    pages = mmap.mmap(fd := os.open(c.a + "/f", os.O_RDWR | os.O_SYNC), 50_000)
    pages[:] = b"x" * 50_000
    os.pwrite(fd, b"x", 0)
    c.signal("mount-0", signal.SIGKILL)
    if (left := get(c.b + "/f").count(b"x")) != 50_000:
        return f"a write with O_SYNC returned, and {left} of the 50000 bytes that this mount had stored in the file are left"


@case("--mounts", "3", bug="L1")
def mapped_store_beside_a_frozen_reader(c):
    undone = 0
    for path in "/f0", "/f1", "/f2", "/f3":
        put(c.a + path, b"0" * 4096)
        time.sleep(1)
        page, fd = mmap.mmap(os.open(c.a + path, os.O_RDWR), 4096), os.open(c.b + path, os.O_WRONLY)
        page[0:1] = b"A"
        freeze_a_reader(c, path)
        os.pwrite(fd, b"B", 0)
        os.fsync(fd)
        time.sleep(1)
        page.flush()
        undone += get(c.b + path)[:1] != b"B"
        c.signal("mount-2", signal.SIGCONT)
    if undone:
        return f"{undone} of 4 synced writes were undone by an earlier store into another mount's mapping"
