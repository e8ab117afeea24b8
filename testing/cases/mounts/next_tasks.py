"""What the tasks after a mount's crash can do with the files of those that it has interrupted."""
import fcntl, os, signal, subprocess, time
from harness import BATON, background, case, error_of, get, put, run, sql
from helpers.commands import beside
from helpers.locks import Worker, kill_and_mount_again

PROMISE = "D27"
SHORT_LEASE = ("--servers", "1", "--read-lease", "4s", "--write-lease", "12s")
# Those of a dead mount last a write lease.
AWAIT_LOCKS = "pragma busy_timeout=80000; "


def lose_a_write(c, name, flags):
    os.write(fd := os.open(c.a + name, os.O_WRONLY | flags), b"lost\n")
    kill_and_mount_again(c), error_of(os.close, fd)
    assert b"lost" not in get(c.b + name), "no write was lost"


@case(*SHORT_LEASE, "--mount-options", "kill_lock_holders", bug="H1303")
def retry_of_a_task_cannot_use_its_database(c):
    """Its transaction had begun a journal, and had neither synced that nor changed the database."""
    assert sql(db := c.a + "/db", "create table shots(name); insert into shots values(1)")[1]
    task = subprocess.Popen([BATON, "run", c.a, "--", "sqlite3", db], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    task.stdin.write(b"begin; insert into shots values(2); select 'begun';\n"), task.stdout.readline()
    kill_and_mount_again(c), task.stdin.close()
    assert task.wait() == 75
    if not (said := sql(db, AWAIT_LOCKS + "insert into shots values(2)"))[1]:
        return f"a mount died during a transaction, and the next SQLite on that machine says: {said[0]}"


@case(*SHORT_LEASE, "--mount-options", "kill_lock_holders", bug="H1303")
def retry_cannot_roll_back_a_database_whose_pages_were_being_replaced(c):
    """A small cache has made the transaction write pages before its end."""
    rows = "with recursive n(i) as (select 1 union all select i + 1 from n where i < 16) insert into t select zeroblob(3000) from n"
    tasks = {}
    for mode in ("delete", "truncate", "persist", "wal"):
        assert sql(db := f"{c.a}/{mode}", f"pragma journal_mode={mode}; create table t(x); {rows}")[1]
        tasks[db] = subprocess.Popen([BATON, "run", c.a, "--", "sqlite3", "-cmd", f"pragma journal_mode={mode}", db], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert tasks[db].stdout.readline().strip() == mode.encode()
    for task in tasks.values():
        task.stdin.write(f"pragma cache_size=3; begin; update t set x = randomblob(3000); {rows}; select 'begun';\n".encode())
    [task.stdout.readline() for task in tasks.values()]
    kill_and_mount_again(c)
    for db, task in tasks.items():
        task.stdin.close()
        assert task.wait() == 75
    for db in tasks:
        said = sql(db, AWAIT_LOCKS + "insert into t values(zeroblob(3000)); pragma integrity_check; select count(*), sum(x = zeroblob(3000)) from t")
        if said != ("80000\nok\n17|17", True):
            return f"a mount died during a transaction on {db}, and the next SQLite on that machine says: {said[0]}"


@case(*SHORT_LEASE, bug="H1661")
def next_sqlite_dies_on_the_shared_memory_of_an_idle_one(c):
    """The dead mount's shared lock says that the memory is in use, so nobody would make it anew."""
    idle = Worker(c)
    idle.does(f"import sqlite3; db = sqlite3.connect({c.a + '/db'!r}); db.executescript('pragma journal_mode=wal; create table t(x); insert into t values(1)')")
    kill_and_mount_again(c)
    os.kill(idle.pid, signal.SIGKILL)
    if (said := sql(c.a + "/db", AWAIT_LOCKS + "select * from t")) != ("80000\n1", True):
        return f"just after a mount's crash, a new SQLite on that machine fails, and says: {said[0]}"


@case(*SHORT_LEASE, bug="L1304", promise="D25", fails="always")
def tar_packs_a_frame_that_has_lost_all_its_bytes(c):
    os.mkdir(c.a + "/shot")
    lose_a_write(c, "/shot/frame", os.O_CREAT)
    assert run("cp", "-r", c.a + "/shot", out := beside(c, "out"))
    if run(BATON, "run", c.a, "--", "tar", "-cf", out + "/shot.tar", "-C", c.a, "shot") == 0:
        return "a frame has lost its only write, and tar on that machine packs it as an empty file with no error"


def append(path, how):
    fd = os.open(path, os.O_WRONLY | os.O_APPEND * (how == "O_APPEND"))
    fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND) if how == "F_SETFL" else os.lseek(fd, 0, os.SEEK_END)
    return error_of(os.write, fd, b"line\n") or error_of(os.fsync, fd) or error_of(os.close, fd)


@case(*SHORT_LEASE, bug="H1305", promise="D25")
def log_is_continued_only_by_those_that_open_it_to_append(c):
    put(log := c.a + "/log", b"begun\n")
    lose_a_write(c, "/log", os.O_APPEND)
    assert not append(log, "O_APPEND")
    ways = ["F_SETFL", "SEEK_END", "O_APPEND", "SEEK_END"]
    errors = [append(log, how) for how in ways]
    assert get(c.b + "/log") == b"begun\n" + b"line\n" * 5
    # A write at a chosen offset may be the start of an attempt to make the file anew, so its sync answers for the loss.
    os.pwrite(fd := os.open(log, os.O_WRONLY), b"line\n", os.path.getsize(log))
    assert error_of(os.fsync, fd) == error_of(get, log) == "EIO"
    if any(errors):
        return f"tasks only add lines to the end of a damaged log, and by {', then '.join(ways)} their syncs give {errors}"


def seconds_of_a_new_task(c, script, retry="true"):
    """With the usual leases. A frame and a log have each lost a write. The retry of their task begins first."""
    os.mkdir(c.a + "/shot"), put(c.a + "/log", b"begun\n")
    Worker(c).does(f"[os.write(os.open({c.a!r} + it, os.O_WRONLY | os.O_CREAT | os.O_APPEND), b'lost') for it in ('/log', '/shot/1')]")
    kill_and_mount_again(c)
    task = lambda script: run(BATON, "run", c.a, "--", "sh", "-ec", f"cd {c.a}; {script}")
    background(task, retry), time.sleep(0.5)
    began = time.time()
    assert task(script) == 0
    return time.time() - began


@case("--servers", "1", bug="P1306", promise="D15")
def retry_of_one_frame_holds_up_the_new_tasks_of_its_shot(c):
    if (seconds := seconds_of_a_new_task(c, "echo pixels >shot/2", retry="echo pixels >shot/1")) > 10:
        return f"a new task took {seconds:.0f} s to write a new frame, beside the retry of one that a crash had interrupted"


@case("--servers", "1", "--write-lease", "600s", bug="P1306", promise="D15")
def retry_waits_a_write_lease_for_a_frame_that_was_only_created(c):
    Worker(c).does(f"fd = os.open({c.a + '/frame'!r}, os.O_WRONLY | os.O_CREAT)")
    kill_and_mount_again(c)
    if status := run(BATON, "run", c.a, "--", "sh", "-ec", f"echo pixels >{c.a}/frame"):
        return f"the retry ends with {status}"


@case("--servers", "1", bug="P1306", promise="D15")
def new_task_waits_a_write_lease_to_append_to_its_nodes_log(c):
    if (seconds := seconds_of_a_new_task(c, "echo begun >>log")) > 10:
        return f"after a crash, a new task took {seconds:.0f} s to add a line to a log"
