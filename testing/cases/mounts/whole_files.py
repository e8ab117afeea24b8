"""A mount's crash leaves a file usable on its machine if nothing of that file was unstored."""
import os, signal
from harness import case, error_of, get, put, run, sql
from helpers.commands import must
from helpers.locks import Worker, kill_and_mount_again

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


@case(*SHORT_LEASE, bug="W1301")
def file_that_is_written_with_o_sync_is_listed_among_the_losses(c):
    assert not open_through_a_crash(c, {"log": "os.write(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC), b'line')"})
    if "No write is lost" not in (said := must(c, "losses", c.b)):
        return f"every write had been synced, and `baton losses` says: {said}"


@case(*SHORT_LEASE, bug="W1302", fails="always")
def file_that_was_only_read_is_called_lost(c):
    """Somebody has it open for reading and writing, and nobody writes it or maps it for writing."""
    uses = {
        "read": "get(path)",
        "copied": "import shutil; shutil.copy(path, path + '.copy')",
        "prefetched": "os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_WILLNEED); time.sleep(0.5)",
        "viewed": "view = mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ); view[:]",
    }
    refused = open_through_a_crash(c, {name: "fd = os.open(path, os.O_RDWR); " + line for name, line in uses.items()})
    assert "read" not in refused
    if refused:
        return f"nobody had written these files when their mount died, and they cannot be read on that machine: {', '.join(refused)}"


@case(*SHORT_LEASE, bug="W1302", fails="always")
def idle_database_that_is_read_by_a_mapping_is_called_lost(c):
    """SQLite's mapping is read-only."""
    assert sql(c.b + "/db", "create table shots(name); insert into shots values(1)")[1]
    viewer = Worker(c)
    viewer.does(f"import sqlite3; db = sqlite3.connect({c.a + '/db'!r}); db.execute('pragma mmap_size=1000000'); db.execute('select * from shots').fetchall()")
    kill_and_mount_again(c)
    os.kill(viewer.pid, signal.SIGKILL)
    if (said := sql(c.a + "/db", "select * from shots")) != ("1", True):
        return f"a database had only been read when its mount died, and a new SQLite on that machine says: {said[0]}"
