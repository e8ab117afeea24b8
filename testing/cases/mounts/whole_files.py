"""A mount's crash leaves a file usable on its machine if nothing of that file was unstored."""
import os, signal
from harness import case, error_of, get, put, run, sql
from helpers.commands import must
from helpers.locks import Worker, kill_and_mount_again
from helpers.processes import is_stopped, wait_until
from helpers.side_processes import side_process, slowed

PROMISE = "D25"
SHORT_LEASE = ("--servers", "1", "--write-lease", "6s")
FRAME = os.urandom(100_000)


def open_through_a_crash(c, uses):
    """Each line is run with the `path` of a file of its own. Returns those that the machine refuses afterwards."""
    artist = Worker(c)
    for name, line in uses.items():
        put(f"{c.b}/{name}", FRAME)
        artist.does(f"path = {c.a + '/' + name!r}; {line}")
    assert run("sync", "-f", c.a) == 0
    kill_and_mount_again(c)
    os.kill(artist.pid, signal.SIGKILL)
    assert all(get(f"{c.b}/{name}").startswith(FRAME) for name in uses)
    return [name for name in uses if error_of(get, f"{c.a}/{name}")]


@case(*SHORT_LEASE, bug="W1301")
def file_that_was_allocated_and_synced_is_called_lost(c):
    grow = "fd = os.open(path, os.O_WRONLY); {}; os.fsync(fd)".format
    refused = open_through_a_crash(c, {"truncated": grow("os.ftruncate(fd, 1 << 20)"), "allocated": grow("os.posix_fallocate(fd, 0, 1 << 20)")})
    assert "truncated" not in refused
    if refused:
        return "a file was allocated and synced before its mount died, and cannot be read on that machine"


@case(*SHORT_LEASE, bug="W1301", promise="N87")
def file_that_is_written_with_o_sync_is_listed_among_the_losses(c):
    assert not open_through_a_crash(c, {"log": "os.write(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC), b'line')"})
    if "No write is lost" not in (said := must(c, "losses", c.b)):
        return f"every write had been synced, and `baton losses` says: {said}"


@case(*SHORT_LEASE, bug="W1302")
def file_that_was_only_read_is_called_lost(c):
    """Somebody has it open for reading and writing, and nobody writes it or stores into it."""
    uses = {
        "read": "get(path)",
        "copied": "import shutil; shutil.copy(path, path + '.copy')",
        "prefetched": "os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_WILLNEED); time.sleep(0.5)",
        "viewed": "view = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ); view[:]",
        "sent": "os.sendfile(os.memfd_create('copy'), fd, 0, 1 << 20)",
        "mapped": "writable = mmap.mmap(fd, 0); writable[:]",
    }
    refused = open_through_a_crash(c, {name: "fd = os.open(path, os.O_RDWR); " + line for name, line in uses.items()})
    assert "read" not in refused
    if refused:
        return f"nobody had written these files when their mount died, and they cannot be read on that machine: {', '.join(refused)}"


@case(*SHORT_LEASE, bug="W1302", promise="D27")
def idle_database_that_is_read_by_a_mapping_is_called_lost(c):
    """SQLite's mapping is read-only."""
    assert sql(c.b + "/db", "create table shots(name); insert into shots values(1)")[1]
    viewer = Worker(c)
    viewer.does(f"import sqlite3; db = sqlite3.connect({c.a + '/db'!r}); db.execute('pragma mmap_size=1000000'); db.execute('select * from shots').fetchall()")
    kill_and_mount_again(c)
    os.kill(viewer.pid, signal.SIGKILL)
    if (said := sql(c.a + "/db", "select * from shots")) != ("1", True):
        return f"a database had only been read when its mount died, and a new SQLite on that machine says: {said[0]}"


def refused_beside_stores(c, die):
    """Three files are mapped for writing, and stored into in turn. Returns those that the machine refuses afterwards."""
    artist, names = Worker(c), ["read", "synced", "stored"]
    [put(f"{c.a}/{name}", FRAME) for name in names]
    artist.does(f"read, synced, stored = [mmap.mmap(os.open({c.a!r} + '/' + it, os.O_RDWR), 0) for it in {names}]")
    artist.does("read[:], stored[:]; synced[:5] = b'saved'; synced.flush(); stored[:4] = b'lost'")
    die(artist)
    os.kill(artist.pid, signal.SIGKILL)
    refused = [name for name in names if error_of(get, f"{c.a}/{name}")]
    assert get(c.b + "/synced") == b"saved" + FRAME[5:]
    # Anything may have written that page back in time.
    is_stored = get(c.b + "/stored").startswith(b"lost")
    return [it for it in refused if it != "stored"], is_stored or "stored" in refused


def verdict_on_stores(refused, is_loss_known):
    if not is_loss_known:
        return "a store into a mapping was lost with its mount, and the file can be read on that machine"
    if refused:
        return f"these files lack no store, and cannot be read on the machine whose mount has died: {', '.join(refused)}"


@case(*SHORT_LEASE, bug="W1302")
def only_the_mapping_that_has_lost_a_store_is_refused(c):
    return verdict_on_stores(*refused_beside_stores(c, lambda _: kill_and_mount_again(c)))


@case(*SHORT_LEASE, bug="W1302")
def so_it_is_if_the_write_back_was_waiting_in_the_mount(c):
    """The mount has read it, and cannot commit it."""
    def die(artist):
        c.signal("server-0", signal.SIGSTOP)
        assert wait_until(lambda: is_stopped(c.pid("server-0")))
        artist.does("syncer = child(stored.flush)")
        artist.does("assert wait_until(lambda: 'request_wait_answer' in str(get(f'/proc/{syncer}/wchan')) or 'writeback' in str(get(f'/proc/{syncer}/stack')))")
        for node in ("server-0", "mount-0"):
            c.signal(node, signal.SIGKILL)
        assert wait_until(lambda: not c.is_running("mount-0") and not c.is_running("server-0") and error_of(os.statvfs, c.a))
        must(c, "up", c.dir)

    return verdict_on_stores(*refused_beside_stores(c, die))


@case(*SHORT_LEASE, bug="W1302")
def so_it_is_if_the_watchdog_is_slow(c):
    """Each of its system calls takes a tenth of a second, and it has some write-backs to count."""
    def die(artist):
        put(c.a + "/scratch", bytes(32 << 12))
        artist.does(f"scratch = mmap.mmap(os.open({c.a + '/scratch'!r}, os.O_RDWR), 0); scratch[::4096] = b'x' * 32")
        with slowed(side_process(c, "mount-0", "fuse-watchdog"), 12):
            c.signal("mount-0", signal.SIGKILL)
        assert wait_until(lambda: error_of(os.statvfs, c.a))
        must(c, "up", c.dir)

    return verdict_on_stores(*refused_beside_stores(c, die))


@case(*SHORT_LEASE, bug="W1302", fails="always")
def files_that_lack_no_store_are_refused_after_a_forced_unmount(c):
    """The kernel then lets no write-back be seen."""
    def die(_):
        run("umount", "-i", "-f", c.a)
        assert wait_until(lambda: error_of(os.statvfs, c.a))
        kill_and_mount_again(c)

    refused, is_loss_known = refused_beside_stores(c, die)
    assert is_loss_known
    return verdict_on_stores(refused, True)


@case(*SHORT_LEASE, bug="P1750")
def seek_to_the_end_of_an_incomplete_file_fails(c):
    put(log := c.a + "/log", FRAME), os.fsync(fd := os.open(log, os.O_WRONLY | os.O_APPEND))
    os.write(fd, b"lost"), kill_and_mount_again(c), error_of(os.close, fd)
    size, fd = len(get(c.b + "/log")), os.open(log, os.O_RDONLY)
    if error := error_of(os.lseek, fd, 0, os.SEEK_END):
        return f"a seek to the end gives {error}, though `fstat` tells the size"
    assert os.lseek(fd, 0, os.SEEK_CUR) == size
    assert size > len(FRAME) or error_of(os.read, fd, 1) == error_of(os.pread, fd, 1, 0) == "EIO"
