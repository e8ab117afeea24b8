"""A stop is clean only if the store alone then has all that was answered."""
import os, shutil, signal, time
from harness import case, get, put
from helpers.buckets import Bucket, bucket
from helpers.commands import begin, command, end_of, must, start_again_on
from helpers.keepers import KEEPERS, SERVERS, arguments_of, commits_through, kill
from helpers.lab import PATIENCE, wait_for
from helpers.stores import copy, refuse_log, start, stop

PROMISE = "N69"
ON_A_SMALL_STORE = ("--store", "{small}/store", "--read-lease", "8s", "--write-lease", "60s")


def as_children(c, names):
    """Restarts them, so that their statuses can be seen."""
    arguments = [arguments_of(c, name) for name in names]
    stop(c, *names)
    processes = [start(c, name, *its) for name, its in zip(names, arguments)]
    assert wait_for(lambda: all(map(c.is_running, names)), PATIENCE)
    must(c, "up", c.dir)
    return processes


def refuse_an_open_log(c):
    """The store refuses to change an index that names members. Returns what mends that."""
    while True:
        assert commits_through(c)
        mend = refuse_log(c, 0)
        time.sleep(0.5)
        if commits_through(c, seconds=0):
            return mend
        mend()


@case(*ON_A_SMALL_STORE, "--mounts", "0", small="100m", bug="L3001")
def server_that_cannot_drain_fails(c):
    servers = as_children(c, SERVERS)
    refuse_an_open_log(c)
    for server in servers:
        server.terminate()
    if not any([server.wait(120) for server in servers]):
        return "every server ends with status 0, although the store has refused a log's last drain"
    if not c.times_logged("server-*", "only the keepers may have the last changes of shard 0"):
        return "no server names the shard"


@case(*ON_A_SMALL_STORE, "--mounts", "0", small="100m", bug="L3001")
def down_that_cannot_drain_fails_and_its_advice_helps(c):
    mend = refuse_an_open_log(c)
    code, words = command(c, "down", c.dir)
    if code == 0 or "shard 0" not in words:
        return f"although the store has refused a log's last drain, `down` says: {words}"
    mend(), must(c, "up", c.dir), must(c, "down", c.dir)
    copy(c.small + "/store", c.dir + "/copy"), must(c, "adopt", c.dir + "/copy", "--discard-newer")


@case("--mounts", "0", bug="L3001")
def copy_after_a_crash_is_adopted_only_on_an_order(c):
    while True:
        assert commits_through(c)
        kill(c, *SERVERS)
        # A member that is late on a busy machine ends its segment.
        if any(get(f"{c.dir}/store/index/{shard}+").count(b"keeper-0") > 1 for shard in range(3)):
            break
        must(c, "up", c.dir)
    copy(c.dir + "/store", backup := c.dir + "/copy")
    before = get(backup + "/superblock+")
    code, words = command(c, "adopt", backup, "--discard-newer")
    if code == 0 or "did not stop cleanly" not in words or get(backup + "/superblock+") != before:
        return f"of a copy whose logs end on the keepers, `adopt` says: {words}"
    must(c, "adopt", backup, "--discard-newer", "--accept-unclean")


@case("--mounts", "0", bug="L3001")
def stop_outlasts_a_stall_of_the_store(c):
    bucket(c)
    shutil.copy(c.dir + "/s3.env", conf := os.path.dirname(c.dir) + "/s3.env")
    start_again_on(c, f"s3://b?conf={conf}")
    [server] = as_children(c, ["server-0"])
    put(c.a + "/frame", b"pixels"), stop(c, "mount-0")
    with Bucket.lock:
        server.terminate(), time.sleep(5)
    if code := server.wait(120):
        return f"the server ends with status {code}"
    stop(c, *KEEPERS, how=signal.SIGKILL), shutil.rmtree(c.dir + "/keepers")
    code, words = end_of(begin(c, "up", c.dir, "--trust-store"))
    if code or get(c.a + "/frame") != b"pixels":
        return f"the server has ended with status 0, and on the store alone `up` says: {words}"
