"""Running mounts go on after a store that was put back has taken terms and revisions back."""
import os, signal, time
from harness import case, put
from helpers.commands import must
from helpers.keepers import SERVERS, arguments_of, status
from helpers.lab import PATIENCE, outcome, wait_for
from helpers.stores import address, copy, put_back, start, stop, within

PROMISE = "B10"
BRISK = ("--read-lease", "1s", "--write-lease", "60s", "--mounts", "1")


def visit_an_older_store(c, meanwhile, do_all_shards_go_on=True):
    """The servers run on an older image of the store for a while. Then they get the newest back. Tells whether they serve it."""
    store, arguments = c.dir + "/store", {it: arguments_of(c, it) for it in SERVERS}
    start_servers = lambda: [start(c, it, *arguments[it]) for it in SERVERS]
    stop(c, *SERVERS), copy(store, store + "-copy"), start_servers()
    assert not outcome(put, c.a + "/frame", b"pixels")
    for _ in range(2 * do_all_shards_go_on):
        assert wait_for(lambda: c.baton("fsck") == 0, PATIENCE)
        stop(c, *SERVERS), start_servers()
    stop(c, *SERVERS), copy(store, store + "-newest"), put_back(store), start_servers()
    assert within(PATIENCE, os.mkdir, c.a + "/refused") == "EIO"
    meanwhile()
    stop(c, *SERVERS), os.rename(store + "-copy", store + "-older"), os.rename(store + "-newest", store + "-copy"), put_back(store)
    start_servers()
    return wait_for(lambda: c.baton("fsck") == 0, PATIENCE)


def symptom_of_a_write(path):
    outcomes = []
    wait_for(lambda: outcomes.append(outcome(put, path, b"more")) or outcomes[-1] != "failed with EIO", PATIENCE)
    return outcomes[-1] and f"a running mount's write {outcomes[-1]}"


def claim_a_few_times(c):
    refusals = lambda: c.times_logged("server-*", "stopped: ")
    before = refusals()
    assert wait_for(lambda: refusals() >= before + 15, 2 * PATIENCE)
    assert within(PATIENCE, os.mkdir, c.a + "/refused") == "EIO"


@case(*BRISK, bug="H3003")
def mount_goes_on_once_the_newest_store_is_back(c):
    assert visit_an_older_store(c, lambda: claim_a_few_times(c)), "the newest store is not served"
    return symptom_of_a_write(c.a + "/next")


@case(*BRISK, bug="P4690", fails="sometimes")
def newest_store_is_refused_after_an_idle_shard_has_run_on_an_older_one(c):
    if not visit_an_older_store(c, lambda: claim_a_few_times(c), do_all_shards_go_on=False):
        return "the newest store is not served"
    assert not symptom_of_a_write(c.a + "/next")


@case(*BRISK, bug="H3003")
def mount_forgets_an_address_that_only_the_older_store_has_had(c):
    def move_a_server():
        arguments = arguments_of(c, "server-0")
        arguments[arguments.index("--listen") + 1] = address()
        joins = c.times_logged("server-0", "joined the cluster")
        stop(c, "server-0"), start(c, "server-0", *arguments)
        assert wait_for(lambda: c.times_logged("server-0", "joined the cluster") > joins, PATIENCE)
        for _ in range(3):
            within(PATIENCE, os.mkdir, c.a + "/refused"), time.sleep(2)

    assert visit_an_older_store(c, move_a_server), "the newest store is not served"
    return symptom_of_a_write(c.a + "/next")


def lose_some_orders(c):
    """Leaves the servers paused, on a store that has gone back past some orders."""
    store = c.dir + "/store"
    tell_servers = lambda which: ([c.signal(it, which) for it in SERVERS], time.sleep(0.2))
    os.mkdir(c.a + "/shot"), time.sleep(1)
    tell_servers(signal.SIGSTOP), copy(store, store + "-copy"), tell_servers(signal.SIGCONT)
    for order in ("off", "on") * 3:
        must(c, "balancer", order)
    os.mkdir(c.a + "/newer"), time.sleep(5)
    return tell_servers


@case(*BRISK, bug="H3005")
def mount_finds_a_server_that_joins_after_a_repair(c):
    lose_some_orders(c)
    stop(c, *SERVERS), put_back(c.dir + "/store"), must(c, "keepers", "repair", c.dir)
    must(c, "up", c.dir, "--servers", "4"), must(c, "move", "/shot", "--to", "server-3")
    return symptom_of_a_write(c.a + "/shot/next")


@case(*BRISK, bug="H3005")
def servers_that_run_through_a_repair_obey_the_next_order(c):
    tell_servers = lose_some_orders(c)
    tell_servers(signal.SIGSTOP), put_back(c.dir + "/store"), must(c, "keepers", "repair", c.dir), tell_servers(signal.SIGCONT)
    assert wait_for(lambda: c.baton("balancer", "off") == 0, PATIENCE)
    has_obeyed = lambda: [it["orders"]["balancer_off"] for it in status(c).get("servers", [])] == [True] * 3
    if not wait_for(has_obeyed, PATIENCE):
        return "the servers take no notice of an order"
