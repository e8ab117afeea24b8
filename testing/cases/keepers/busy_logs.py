"""Changing the keepers of a log whose drains follow each other without a gap."""
import itertools, os, shutil, time
from concurrent.futures import ThreadPoolExecutor
from harness import background, case
from helpers.buckets import Bucket, bucket
from helpers.commands import command, start_again_on
from helpers.keepers import kill, start_keeper, status
from helpers.lab import PATIENCE, wait_for

PROMISE = "N108"
FOLDERS = 50


def keep_busy_on_a_slow_store(c):
    """Changes arrive whether or not the earlier ones have ended, as on a farm."""
    bucket(c), shutil.copy(c.dir + "/s3.env", conf := os.path.dirname(c.dir) + "/s3.env")
    start_again_on(c, f"s3://b?conf={conf}")
    done, pool = [], ThreadPoolExecutor(FOLDERS)
    for folder in range(FOLDERS):
        os.mkdir(f"{c.a}/{folder}")

    def arrive():
        for number in itertools.count():
            pool.submit(os.mkdir, f"{c.a}/{number % FOLDERS}/{number}").add_done_callback(done.append), time.sleep(0.02)

    Bucket.write_seconds = 0.15
    background(arrive)
    assert wait_for(lambda: len(done) > FOLDERS, PATIENCE), "the load does not begin"


def keepers_of_the_log(c):
    wait_for(lambda: (logs := status(c)["logs"]) and len(logs[0]["replication"]["keepers"]), PATIENCE)
    return status(c)["logs"][0]["replication"]["keepers"]


@case("--mounts", "0", bug="P3002")
def dead_keeper_of_a_busy_log_is_replaced(c):
    keep_busy_on_a_slow_store(c), kill(c, "keeper-0")
    code, words = command(c, "keepers", "replace", c.dir, "keeper-0", start_keeper(c, "new", 7440))
    if code or not wait_for(lambda: keepers_of_the_log(c) == ["keeper-1", "keeper-2", "new"], 5):
        return f"the log has the keepers {keepers_of_the_log(c)}, and `replace` says: {words}"


@case("--mounts", "0", bug="P3002")
def added_keepers_count_once_the_command_returns(c):
    keep_busy_on_a_slow_store(c)
    code, words = command(c, "keepers", "add", c.dir, start_keeper(c, "fourth", 7440), start_keeper(c, "fifth", 7441))
    [index] = [body for key, body in list(Bucket.objects.items()) if key.endswith("index/0")]
    if code or b"fourth" not in index or b"fifth" not in index:
        return f"the log has the keepers {keepers_of_the_log(c)}, and `add` says: {words}"
