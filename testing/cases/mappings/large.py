"""No change returns while another mount's mapping can show the old bytes, however long its pages take to drop.

A drop that is held up stands in for one of tens of GiB, and a short read lease makes a small mapping count as large.
"""
import contextlib, ctypes, glob, json, mmap, os, random, signal, time
from harness import background, case, child, error_of, libc, put
from helpers.commands import must
from helpers.constants import PAGE
from helpers.files import cached_pages
from helpers.links import frozen
from helpers.mounts import with_late_notices
from helpers.processes import wait_until
from helpers.side_processes import side_process, slowed

PROMISE = "D40"
LEASES = ("--read-lease", "1s", "--write-lease", "24s")
LONG_LEASES = ("--read-lease", "3s", "--write-lease", "40s")
LARGE = 576 << 20
PUNCH_HOLE = 3
CACHESTAT = 451


def map_on_b(c, size):
    """It keeps no descriptor, which a command that we start would have to close on the frozen mount."""
    with open(c.b + "/shot/cache", "rb") as file:
        libc.mmap.restype = ctypes.c_void_p
        address = libc.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
    return (ctypes.c_char * size).from_address(address)


def mapped_on_b(c, size):
    """Returns A's descriptor of a sparse file that ends with an `o`, and B's mapping, all of which has been read."""
    os.mkdir(c.a + "/shot")
    fd = os.open(c.a + "/shot/cache", os.O_WRONLY | os.O_CREAT)
    os.pwrite(fd, b"o", size - 1), os.fsync(fd), os.close(fd)
    assert wait_until(lambda: "write" not in must(c, "caps", "/shot/cache"))
    pages = map_on_b(c, size)
    # On a busy machine a lease can lapse meanwhile, and take pages away.
    assert wait_until(lambda: pages[::PAGE].count(0) == cached_pages(pages) == size // PAGE, 120) and pages[-1] == b"o"
    return os.open(c.a + "/shot/cache", os.O_WRONLY), pages


def has_its_last_page(pages):
    return cached_pages(memoryview(pages)[-PAGE:])


def write(fd, at):
    os.pwrite(fd, b"n", at)


def write_and_sync(fd, at):
    write(fd, at), os.fsync(fd)


def punch(fd, at):
    assert libc.fallocate(fd, PUNCH_HOLE, ctypes.c_long(at), ctypes.c_long(1)) == 0


def truncate(fd, at):
    os.ftruncate(fd, at)


@contextlib.contextmanager
def slow_helpers(c, seconds):
    """For so long, B's deputy and watchdog get no processor."""
    deputy, watchdog = (slowed(side_process(c, "mount-1", it), seconds, pause=seconds) for it in ("fuse-deputy", "fuse-watchdog"))
    with deputy, watchdog:
        yield


def overtakes_a_slow_drop(c, change):
    fd, pages = mapped_on_b(c, PAGE)
    with slow_helpers(c, 15):
        if with_late_notices(c, 15, lambda: (change(fd, PAGE - 1), pages[-1])[1] == b"o", mount="mount-1"):
            return f"a healthy mount's mapping showed the old byte after a {change.__name__} had returned"


@case(*LONG_LEASES, bug="W3501")
def sync_overtakes_a_slow_drop(c):
    return overtakes_a_slow_drop(c, write_and_sync)


@case(*LONG_LEASES, bug="W3501")
def buffered_write_overtakes_a_slow_drop(c):
    return overtakes_a_slow_drop(c, write)


@case(*LONG_LEASES, bug="W3501")
def punch_overtakes_a_slow_drop(c):
    return overtakes_a_slow_drop(c, punch)


@case(*LONG_LEASES, bug="W3501")
def truncate_overtakes_a_slow_drop(c):
    return overtakes_a_slow_drop(c, truncate)


@case(*LEASES, bug="W3501", busy=True)
def change_of_one_byte_drops_all_of_a_large_mapping(c):
    """A lease that lapses drops them too, so there are several tries."""
    fd, pages = mapped_on_b(c, LARGE)
    for byte in b"0123456789":
        pages[::PAGE]
        os.pwrite(fd, bytes([byte]), LARGE - 1), os.fsync(fd)
        is_kept = cached_pages(pages) > LARGE // PAGE // 2
        if pages[-1] != bytes([byte]):
            return "a large mapping showed the old byte after a sync had returned"
        if is_kept:
            return None
    return "each change of one byte has dropped most pages of a large mapping"


def overtakes_a_silent_mount(c, fault, meanwhile=lambda: None):
    fd, pages = mapped_on_b(c, LARGE)
    with slow_helpers(c, 10), fault:
        meanwhile()
        write_and_sync(fd, LARGE - 1)
        if has_its_last_page(pages):
            return "a silent mount still had a large mapping's old page when a sync returned"


@case(*LEASES, bug="W3502")
def sync_overtakes_a_frozen_mounts_large_mapping(c):
    return overtakes_a_silent_mount(c, frozen(c, "mount-1"))


@case(*LEASES, bug="W3502")
def sync_overtakes_a_killed_mounts_large_mapping(c):
    return overtakes_a_silent_mount(c, contextlib.nullcontext(), lambda: c.signal("mount-1", signal.SIGKILL))


@case(*LEASES, bug="W3502")
def sync_overtakes_a_large_mapping_after_a_move(c):
    must(c, "balancer", "off")
    return overtakes_a_silent_mount(c, frozen(c, "mount-1"), lambda: must(c, "move", "/shot", "--to", "server-1"))


@case(*LEASES, bug="W3502")
def sync_overtakes_a_large_mapping_after_a_takeover(c):
    must(c, "balancer", "off")
    return overtakes_a_silent_mount(c, frozen(c, "mount-1"), lambda: c.signal("server-0", signal.SIGKILL))


def pages_with_or_without_bytes(fd):
    counts = (ctypes.c_uint64 * 5)()
    assert libc.syscall(CACHESTAT, fd, bytes(16), counts, 0) == 0, "this needs Linux 6.5"
    return counts[0]


@case(*LEASES, bug="W3502")
def sync_overtakes_the_empty_pages_of_failed_reads(c):
    """Each read of a damaged file leaves 4 MiB of them. Only its last page is whole."""
    os.mkdir(c.a + "/shot")
    fd, damaged = os.open(c.a + "/shot/cache", os.O_WRONLY | os.O_CREAT), range(0, LARGE, 1 << 20)
    for at in damaged:
        os.pwrite(fd, random.randbytes(80 << 10), at)
    os.fsync(fd)
    for block in glob.glob(c.dir + "/store/data/**/*+", recursive=True):
        put(block, bytes(os.path.getsize(block)))
    os.pwrite(fd, b"o", (size := LARGE + (16 << 20)) - 1), os.fsync(fd), os.close(fd)
    assert wait_until(lambda: "write" not in must(c, "caps", "/shot/cache"))
    pages, reader = map_on_b(c, size), os.open(c.b + "/shot/cache", os.O_RDONLY)

    def fails(at):
        """Each failure shrinks the readahead of its descriptor."""
        with open(c.b + "/shot/cache", "rb", buffering=0) as file:
            return error_of(os.pread, file.fileno(), 4 << 20, at) == "EIO"

    def has_them_all():
        assert all(map(fails, damaged[::4])) and pages[-1] == b"o"
        return pages_with_or_without_bytes(reader) >= LARGE // PAGE

    assert wait_until(has_them_all, 120)
    os.close(reader)
    fd = os.open(c.a + "/shot/cache", os.O_WRONLY)
    with slow_helpers(c, 10), frozen(c, "mount-1"):
        write_and_sync(fd, size - 1)
        if has_its_last_page(pages):
            return "a silent mount still had the old page of a file with many failed reads when a sync returned"


@case(*LEASES, bug="W4501")
def sync_overtakes_a_file_that_many_processes_map(c):
    """One mapping of it would be dropped in time."""
    fd, pages = mapped_on_b(c, size := 128 << 20)
    _others = [os.open(c.b + "/shot/cache", os.O_RDONLY) for _ in range(128)]
    assert wait_until(lambda: pages[::PAGE].count(0) == cached_pages(pages) == size // PAGE, 120)
    with slow_helpers(c, 10), frozen(c, "mount-1"):
        write_and_sync(fd, size - 1)
        if has_its_last_page(pages):
            return "a silent mount still had the old page of a file that is open 129 times when a sync returned"


@case(*LEASES, bug="W4501")
def sync_overtakes_a_mapping_that_many_processes_have_inherited(c):
    """The mount counts them only now and then, and takes a hold when it has."""
    fd, pages = mapped_on_b(c, size := 128 << 20)
    for _ in range(128):
        child(signal.pause)
    wait_until(lambda: any(it["write_lease_ms"] for it in json.loads(must(c, "caps", "/shot/cache", "--json"))["holders"] if "mount-1" in it["name"]), 60)
    time.sleep(2)
    assert wait_until(lambda: pages[::PAGE].count(0) == cached_pages(pages) == size // PAGE, 120)
    with slow_helpers(c, 10), frozen(c, "mount-1"):
        write_and_sync(fd, size - 1)
        if has_its_last_page(pages):
            return "a silent mount still had the old page of a mapping that 129 processes share when a sync returned"


@case("--read-lease", "1s", "--write-lease", "120s", bug="P4502")
def silent_reader_of_many_small_files_holds_up_their_writer_for_a_write_lease(c):
    for number in range(520):
        os.close(os.open(f"{c.a}/{number}", os.O_WRONLY | os.O_CREAT)), os.truncate(f"{c.a}/{number}", 1 << 20)
    for number in range(520):
        os.read(os.open(f"{c.b}/{number}", os.O_RDONLY), 1 << 20)
    with frozen(c, "mount-1"):
        (writer := background(lambda: [write_and_sync(os.open(f"{c.a}/{it}", os.O_WRONLY), 0) for it in range(0, 520, 8)])).join(60)
        if writer.is_alive():
            return "a frozen reader has held up the writer of a file of 1 MiB for a minute"
