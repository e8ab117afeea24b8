"""What a kernel shows of open files while a mount is silent, and afterwards."""
import ctypes, mmap, os, time
from harness import background, case, error_of, get, libc, put
from helpers.constants import PAGE
from helpers.files import by_sendfile
from helpers.links import cut_off, frozen
from helpers.processes import wait_until
from helpers.shards import extra_mount
from helpers.stores import within

PROMISE = "N89"


def beside_a_waiting_read(c, fault, writes_once_more):
    """The order in which Linux asks the two gates is settled by chance when a mount starts, so ten are tried."""
    for m in range(2, 12):
        a, b = f"{c.a}/{m}", extra_mount(c, m, group=4200 + m) + f"/{m}"
        os.mkdir(a), put(a + "/log", b"."), put(a + "/frame", b"")
        logger, tail, frame = os.open(a + "/log", os.O_WRONLY | os.O_APPEND), os.open(b + "/log", os.O_RDONLY), os.open(b + "/frame", os.O_RDONLY)
        for _ in range(5):  # As `tail -f` does.
            os.write(logger, b"line\n"), os.read(tail, 99), by_sendfile(frame, 0, 6), time.sleep(0.02)
        if writes_once_more:
            os.write(logger, b"line\n"), by_sendfile(frame, 0, 6), by_sendfile(frame, 0, 6)
        with fault(c, f"mount-{m}"):
            background(error_of, os.read, tail, 99)
            put(a + "/frame", b"synced")
            time.sleep(0.5)
            if within(0.5, by_sendfile, frame, 0, 6) == b"":
                return f"sendfile on mount {m} found a file empty that had been synced with 6 bytes"


@case(bug="W403")
def gate_of_a_frozen_mount_stays_open_beside_a_waiting_read(c):
    return beside_a_waiting_read(c, frozen, writes_once_more=False)


@case(bug="W403")
def gate_of_a_cut_off_mount_stays_open_beside_a_waiting_read(c):
    return beside_a_waiting_read(c, cut_off, writes_once_more=True)


@case(bug="W405", promise="N90")
def writer_that_was_silent_never_hears_of_a_new_reader(c):
    """B opens a log while its writer's mount is paused. All else happens after the pause."""
    writer, readers = os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), []
    os.write(writer, b"x"), os.fsync(writer)
    with frozen(c, "mount-0"):
        time.sleep(2.5)
        opener = background(lambda: readers.append(os.open(c.b + "/log", os.O_RDONLY)))
        opener.join(3)
    opener.join(), time.sleep(1)
    libc.mmap.restype = ctypes.c_long
    page = libc.mmap(None, 2 * PAGE, mmap.PROT_READ, mmap.MAP_SHARED, readers[0], ctypes.c_long(0)) + PAGE
    os.write(writer, b"x" * PAGE)
    if by_sendfile(readers[0], 1, PAGE) != b"x" * PAGE:
        return "sendfile on B missed a write that had returned on a healthy A"
    # The kernel touches the page for us, so that SIGBUS becomes an error.
    if libc.write(os.memfd_create("copy"), ctypes.c_long(page), 1) != 1:
        return "a mapping on B missed a write that had returned on a healthy A"


def beside_other_programs(c, mounts, programs):
    """Each has a fanotify group of the highest class, as one for hierarchical storage is, and keeps a read waiting. Linux may ask it before ours or after."""
    PRE_CONTENT, MARK_ADD, ACCESS_PERM = 8, 1, 0x20000
    for m in range(2, 2 + mounts):
        a, b = f"{c.a}/{m}", extra_mount(c, m, group=4200 + m) + f"/{m}"
        os.mkdir(a), [put(f"{a}/{n}", b".") for n in range(programs)], put(a + "/frame", b"")
        groups = [libc.fanotify_init(PRE_CONTENT | 1, os.O_RDONLY) for _ in range(programs)]
        archived, frame = [os.open(f"{b}/{n}", os.O_RDONLY) for n in range(programs)], os.open(b + "/frame", os.O_RDONLY)
        by_sendfile(frame, 0, 6)
        for group, fd in zip(groups, archived):
            assert libc.fanotify_mark(group, MARK_ADD, ctypes.c_uint64(ACCESS_PERM), fd, None) == 0
            reader = background(error_of, os.read, fd, 1)
            assert wait_until(lambda: b"fanotify" in get(f"/proc/{reader.native_id}/stack"))
        with frozen(c, f"mount-{m}"):
            put(a + "/frame", b"synced")
            sent = within(0.5, by_sendfile, frame, 0, 6)
        [os.close(it) for it in groups]
        if sent == b"":
            return f"sendfile on mount {m} found a file empty that had been synced with 6 bytes"


@case(bug="W403")
def gate_stays_open_beside_a_read_that_waits_for_another_program(c):
    return beside_other_programs(c, mounts=6, programs=1)


@case(bug="W403", fails="sometimes")
def gate_stays_open_beside_reads_that_wait_for_many_programs(c):
    return beside_other_programs(c, mounts=2, programs=16)
