"""What the tasks after a mount's crash can do with the files of those that it has interrupted."""
import fcntl, os, subprocess, time
from harness import BATON, background, case, error_of, get, put, run, sql
from helpers.commands import beside
from helpers.locks import Worker, kill_and_mount_again

SHORT_LEASE = ("--servers", "1", "--read-lease", "4s", "--write-lease", "12s")


def lose_a_write(c, name, flags):
    os.write(fd := os.open(c.a + name, os.O_WRONLY | flags), b"lost\n")
    kill_and_mount_again(c), error_of(os.close, fd)
    assert b"lost" not in get(c.b + name), "no write was lost"


@case(*SHORT_LEASE, "--mount-options", "kill_lock_holders", bug="H1303", fails="always")
def retry_of_a_task_cannot_use_its_database(c):
    """Its transaction had begun a journal, and had neither synced that nor changed the database."""
    assert sql(db := c.a + "/db", "create table shots(name); insert into shots values(1)")[1]
    task = subprocess.Popen([BATON, "run", c.a, "--", "sqlite3", db], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    task.stdin.write(b"begin; insert into shots values(2); select 'begun';\n"), task.stdout.readline()
    kill_and_mount_again(c), task.stdin.close()
    assert task.wait() == 75
    retries = [sql(db, "insert into shots values(2)") for _ in range(3)]
    if not retries[-1][1]:
        return f"a mount died during a transaction, and every later SQLite on that machine says: {retries[-1][0]}"


@case(*SHORT_LEASE, bug="L1304", fails="always")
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


@case(*SHORT_LEASE, bug="H1305")
def log_is_continued_only_by_those_that_open_it_to_append(c):
    put(log := c.a + "/log", b"begun\n")
    lose_a_write(c, "/log", os.O_APPEND)
    assert not append(log, "O_APPEND")
    ways = ["F_SETFL", "SEEK_END", "O_APPEND"]
    errors = [append(log, how) for how in ways]
    assert get(c.b + "/log") == b"begun\n" + b"line\n" * 4
    # A write at a chosen offset may be the start of an attempt to make the file anew, so its sync answers for the loss.
    if errors != [None, "EIO", None]:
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


@case("--servers", "1", bug="P1306")
def retry_of_one_frame_holds_up_the_new_tasks_of_its_shot(c):
    if (seconds := seconds_of_a_new_task(c, "echo pixels >shot/2", retry="echo pixels >shot/1")) > 10:
        return f"a new task took {seconds:.0f} s to write a new frame, beside the retry of one that a crash had interrupted"


@case("--servers", "1", bug="P1306")
def new_task_waits_a_write_lease_to_append_to_its_nodes_log(c):
    if (seconds := seconds_of_a_new_task(c, "echo begun >>log")) > 10:
        return f"after a crash, a new task took {seconds:.0f} s to add a line to a log"
