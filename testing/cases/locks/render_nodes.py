"""New tasks on a machine that has lost a lock."""
import json, os, signal, subprocess, time
from harness import case, error_of, get, put, run, sql
from helpers.commands import must
from helpers.locks import Worker, kill_and_mount_again, lose_a_lock
from helpers.processes import wait_until

PROMISE = "N93"
LEASE = ("--servers", "1", "--write-lease", "6s")
KILLING = (*LEASE, "--mount-options", "kill_lock_holders")


def task_succeeds(c):
    return run("sh", "-ec", f"mkdir -p {c.a}/next; echo frame > {c.a}/next/frame; sync {c.a}/next/frame") == 0


def start(*command, **how):
    """Returns once it has printed a line."""
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0, **how)
    return process, process.stdout.readline()


def idle_readers_stop_new_tasks(c, fault):
    """A viewer has a shared `flock`, as with HDF5. A database in WAL mode has been written, and is left open."""
    viewer = Worker(c)
    viewer.does("old = os.open(path, os.O_RDONLY | os.O_CREAT); fcntl.flock(old, fcntl.LOCK_SH)")
    database = subprocess.Popen(["sqlite3", c.a + "/db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    database.stdin.write(b"pragma journal_mode=wal; create table shots(name); insert into shots values(1); select 'idle';\n")
    assert [database.stdout.readline() for _ in range(2)] == [b"wal\n", b"idle\n"] and run("sync", "-f", c.a) == 0
    fault(c)
    if not task_succeeds(c) or not sql(c.a + "/other-db", "create table t(x)")[1]:
        return "idle programs had lost shared locks, and new programs could change nothing"
    time.sleep(1)
    if database.poll() is not None or viewer.tries(f"put({c.a + '/job'!r}, b'A')") != "EIO":
        return "the holder of a lost shared lock was killed, or could still make changes"


@case(*LEASE, bug="H1001")
def one_lost_shared_lock_stops_every_new_program(c):
    return idle_readers_stop_new_tasks(c, lambda c: c.expire())


@case(*KILLING, bug="H1001")
def shared_lock_of_a_dead_mount_stops_every_new_program(c):
    return idle_readers_stop_new_tasks(c, kill_and_mount_again)


@case(*LEASE, bug="H1001")
def status_does_not_name_the_holder_of_a_lost_lock(c):
    """Nor is that killed, unless the mount has been told to."""
    loser = lose_a_lock(c)
    told = lambda: [it["detail"] for it in json.loads(must(c, "status", "--json"))["problems"] if it["kind"] == "lost_locks"]
    if not wait_until(lambda: any(f"process {loser.pid} (" in it and "/queue" in it for it in told()), 10):
        return f"a lost lock stopped all changes on a machine, and `baton status` said {told()}"
    loser.does("error_of(os.close, old)")
    if not task_succeeds(c) or not wait_until(lambda: not told()):
        return f"the holder of a lost lock had closed its file, and tasks failed or `baton status` said {told()}"


def node_ends_the_holder(c, fault):
    """`flock --close` keeps the descriptor from its command, which goes on trying to write."""
    put(c.a + "/job", b"0")
    script = f"echo $$; while :; do test -e {c.dir}/lost && echo A > {c.a}/job; sleep 0.01; done 2>/dev/null"
    holder, line = start("flock", "--close", c.a + "/queue", "sh", "-c", script)
    bystander = Worker(c)
    c.signal("mount-0", signal.SIGSTOP), put(c.dir + "/lost", b""), fault(c)
    if not wait_until(lambda: task_succeeds(c), 10):
        return "a render node had lost an exclusive lock, and new tasks failed for 10 s"
    if holder.wait() != -signal.SIGKILL or not wait_until(lambda: error_of(os.kill, int(line), 0)) or get(c.b + "/job") != b"0":
        return "a render node took changes again while the holder of a lost lock, or its command, was still running"
    bystander.does("pass")


@case(*KILLING, bug="H1001")
def render_node_refuses_work_after_an_expiry_under_an_exclusive_lock(c):
    return node_ends_the_holder(c, lambda c: c.expire())


@case(*KILLING, bug="H1001")
def render_node_refuses_work_after_a_crash_under_an_exclusive_lock(c):
    return node_ends_the_holder(c, kill_and_mount_again)
