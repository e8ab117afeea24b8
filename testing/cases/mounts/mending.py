"""What ends a file's lack of a lost write, and who is told until then."""
import fcntl, os, sqlite3
from harness import case, error_of, get, put, run
from helpers.constants import SHORT_LEASE
from helpers.rings import ring_write

PROMISE = "D26"
UMOUNT_HELPER = os.path.join(os.path.dirname(__file__), "../../../packaging/umount.baton")
HEADER, LOST, RECORD = b"clean\n", b"this is lost\n", b"a new record\n"
APPENDS = {
    "O_APPEND": lambda path: os.write(os.open(path, os.O_WRONLY | os.O_APPEND), RECORD),
    "RWF_APPEND": lambda path: os.pwritev(os.open(path, os.O_WRONLY), [RECORD], 0, os.RWF_APPEND),
    "io_uring": lambda path: ring_write(os.open(path, os.O_WRONLY), [RECORD], 0, os.RWF_APPEND),
}


def appends_mend(c):
    """Rewriting the header gives the mount the right to buffer again."""
    for how in APPENDS:
        put(f"{c.a}/{how}", HEADER)
    lose_appends(c, *APPENDS)
    for how, append in APPENDS.items():
        path = f"{c.a}/{how}"
        os.pwrite(fd := os.open(path, os.O_WRONLY), b"dirty", 0)
        assert [append(path) for _ in range(3)] == [len(RECORD)] * 3
        if (answers := [error_of(os.fsync, fd), error_of(os.rename, path, c.a + "/done")]) != ["EIO", "EIO"]:
            return f"a file lacks a lost write and was only appended to, by {how}, but fsync and rename give {answers}"


def lose_appends(c, *names):
    """Mount A expires with an append to each file in its buffers. Returns where the first would have been."""
    for _ in range(5):
        sizes = [os.path.getsize(f"{c.a}/{it}") for it in names]
        fds = [os.open(f"{c.a}/{it}", os.O_WRONLY | os.O_APPEND) for it in names]
        for fd in fds:
            os.write(fd, LOST)
        c.expire()
        for fd in fds:
            error_of(os.close, fd)
        # On a busy machine the mount may have written one back before it was frozen.
        if sizes == [os.path.getsize(f"{c.b}/{it}") for it in names]:
            return sizes[0]
    raise AssertionError("nothing was lost")


@case(*SHORT_LEASE, bug="L309")
def short_appends_hide_a_lost_write(c):
    return appends_mend(c)


@case(*SHORT_LEASE, bug="L309")
def short_write_at_the_lost_offset_mends_nothing(c):
    put(c.a + "/journal", HEADER)
    offset = lose_appends(c, "journal")
    fd = os.open(c.a + "/journal", os.O_WRONLY)
    os.pwrite(fd, b"dirty", 0), os.pwrite(fd, LOST, offset)
    if error := error_of(os.fsync, fd):
        return f"the lost bytes were written again where they had been, but fsync gives {error}"


@case(*SHORT_LEASE, bug="U4", promise="D25")
def fsync_of_a_locked_database_hides_a_lost_write(c):
    database = sqlite3.connect(c.a + "/db", isolation_level=None)
    database.executescript("create table shots(name); pragma locking_mode=exclusive; insert into shots values('first')")
    lose_appends(c, "db")
    database.close()
    fcntl.lockf(fd := os.open(c.a + "/db", os.O_RDWR), fcntl.LOCK_SH, 1, 0)
    if error_of(os.fsync, fd) != "EIO":
        return "a SQLite database lacks a write that was made under its lock, but fsync succeeds under a new one"


@case(*SHORT_LEASE, bug="K40")
def helper_of_umount_succeeds_after_a_loss(c):
    put(c.a + "/journal", HEADER)
    lose_appends(c, "journal")
    statuses = [run("sh", UMOUNT_HELPER, it) for it in (c.a, c.b)]
    assert c.dir.encode() + b"/mnt" not in get("/proc/self/mounts"), "something is still mounted"
    if statuses != [5, 0]:
        return f"unmounting a mount that has lost a write, and one that has not, gave the statuses {statuses}"
