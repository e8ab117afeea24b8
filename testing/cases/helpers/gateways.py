"""Clusters whose data store is apart, and the processes that use it."""
import errno, json, subprocess
from harness import background, error_of, get, put

APART = ("--store", "{small}/metadata,data={small}/data")


def settings(c):
    return json.loads(get(c.dir + "/cluster.json"))


def start_process(c, name, *command):
    """Starts a process that ends with the cluster."""
    with open(f"{c.dir}/log/{name}.log", "ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    put(f"{c.dir}/run/{name}.pid", b"%d\n" % process.pid)
    return process


def failure_within(seconds, function, *arguments):
    """None if the call succeeds in that time, and otherwise what became of it."""
    outcome = []
    background(lambda: outcome.append(error_of(function, *arguments))).join(seconds)
    return f"had not ended after {seconds} s" if not outcome else outcome[0] and f"failed with {outcome[0]}"


def what_is_wrong_with(path, expected):
    try:
        return None if get(path) == expected else "other bytes"
    except OSError as error:
        return errno.errorcode[error.errno]
