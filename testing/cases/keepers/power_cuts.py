"""Everything restarts, and one keeper's machine stays dead."""
import time
from harness import case, get, put
from helpers.keepers import SERVERS, Load, arguments_of, kill, problems, ring, status
from helpers.lab import PATIENCE, start, wait_for
from helpers.stores import copy, put_back, stop, within

PROMISE = "B15"
FIVE = [f"keeper-{it}" for it in range(5)]


def cut_the_power(c):
    """Returns what starts some of the servers and keepers again."""
    arguments = {name: arguments_of(c, name) for name in SERVERS + FIVE}
    kill(c, *arguments)
    return lambda *names: [start(c, name, *arguments[name]) for name in names]


@case("--keepers", "5", "--tls", bug="H4341")
def four_of_five_keepers_come_back_by_themselves(c):
    load = Load(c)
    cut_the_power(c)(*SERVERS, *FIVE[1:])
    return load.symptom("with four of five keepers after a power cut") or load.end()


@case("--keepers", "5", "--mounts", "0", bug="H4341")
def three_of_five_restarted_keepers_are_too_few(c):
    restart = cut_the_power(c)
    restart(*SERVERS, *FIVE[2:])
    if not wait_for(lambda: len(problems(c, "log_waits")) == 3, PATIENCE) or time.sleep(3) or len(problems(c, "log_waits")) < 3:
        return f"the shards do not wait: {status(c)['logs']}"


@case("--keepers", "5", "--mounts", "1", bug="H4341")
def four_of_five_with_an_old_disk_find_an_older_store_out(c):
    """Only three keepers have noted the change. One of those stays dead, and another has an older disk."""
    store, arguments = c.dir + "/store", {name: arguments_of(c, name) for name in SERVERS + FIVE}
    restart = lambda *names: [start(c, name, *arguments[name]) for name in names]
    stop(c, *SERVERS), copy(store, store + "-copy")
    older = get(ring(c, FIVE[1]))
    kill(c, *FIVE[3:]), restart(*SERVERS)
    assert within(PATIENCE, put, c.a + "/frame", b"synced") is None
    kill(c, *SERVERS, *FIVE[:3]), put_back(store), put(ring(c, FIVE[1]), older), restart(*FIVE[1:], *SERVERS)
    if not wait_for(lambda: c.times_logged("server-*", "the store has gone back"), PATIENCE) or within(PATIENCE, put, c.a + "/next", b"") != "EIO":
        return f"the older store is not refused: {problems(c)}"
