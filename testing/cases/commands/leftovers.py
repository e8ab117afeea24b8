"""What outlasts a task, or an upgrade."""
import os, shutil, signal, subprocess, time
from harness import BATON, case, error_of, get, put, run
from helpers.commands import must
from helpers.locks import Worker, has_expired, kill_and_mount_again, succeed_it

PROMISE = "N107"
SHORT_LEASE = ("--servers", "1", "--write-lease", "6s")


@case(*SHORT_LEASE, bug="P1310")
def child_of_a_failed_task_goes_on_under_its_lost_lock(c):
    """docs/limits.md says that `baton run` ends all of its task."""
    put(c.b + "/queue", b""), put(c.b + "/job", b"0")
    script = f"(until test -e {c.dir}/go; do sleep 0.1; done; echo A >{c.a}/job) >/dev/null 2>&1 & echo; read go"
    task = subprocess.Popen([BATON, "run", c.a, "--", "flock", "--close", c.a + "/queue", "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    task.stdout.readline()
    succeed_it(c, signal.SIGSTOP), c.signal("mount-0", signal.SIGCONT)
    assert has_expired(c, "mount-0")
    task.communicate(b"\n")
    assert task.returncode == 75
    put(c.dir + "/go", b""), time.sleep(2)
    if get(c.b + "/job") != b"B":
        return "`baton run` had ended a task that lost its lock, and that task's child overwrote what the next holder had synced"


@case(*SHORT_LEASE, bug="L1309", promise="N87")
def mapping_from_before_an_upgrade_loses_stores_without_a_record(c):
    must(c, "down", c.dir), shutil.rmtree(c.dir), os.mkdir(c.dir)
    assert run("tar", "-xzf", os.path.dirname(__file__) + "/../../formats/stores/15.tar.gz", "-C", c.dir) == 0
    must(c, "up", c.dir, "--mounts", "2", "--trust-store")
    put(c.a + "/cache", b"0" * 100)
    simulation = Worker(c)
    simulation.does(f"page = mmap.mmap(os.open({c.a + '/cache'!r}, os.O_RDWR), 0); page[0] = ord('1'); page.flush()")
    assert "level 15" in must(c, "upgrade")
    time.sleep(22)
    simulation.does("page[0] = ord('2')")
    kill_and_mount_again(c)
    if not get(c.b + "/cache").startswith(b"2") and not error_of(os.rename, c.a + "/cache", c.a + "/done"):
        return "a mount died with a store that was made well after the upgrade, and its machine published the file without it"
