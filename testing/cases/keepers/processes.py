"""Keepers and servers that are killed or frozen under load. No answer is taken back."""
import signal
from harness import case
from helpers.commands import must
from helpers.keepers import KEEPERS, SERVERS, Load, commits_through, heal, kill, lose_disk, problems, status
from helpers.lab import PATIENCE, wait_for
from helpers.stores import replace_the_machines

PROMISE = "B14"


@case(bug="R1")
def keepers_that_are_killed_and_frozen(c):
    load = Load(c)
    assert commits_through(c)
    kill(c, "keeper-0")
    if wrong := load.symptom("with a dead keeper"):
        return wrong
    c.signal("keeper-1", signal.SIGSTOP)
    if wrong := load.symptom("with a dead keeper and a frozen one"):
        return wrong
    if not wait_for(lambda: sorted(problems(c, "keeper_down")) == KEEPERS[:2] and len(problems(c, "log_unvouched")) == 3, PATIENCE):
        return f"two keepers are away, and status has only {problems(c)}"
    c.signal("keeper-1", signal.SIGCONT), heal(c)
    if not wait_for(lambda: not problems(c), PATIENCE):
        return f"all keepers are back, and status has {problems(c)}"
    return load.symptom("with all keepers back") or load.end()


@case(bug="R1")
def server_that_dies_with_a_keeper(c):
    return servers_die_with_keepers(c, Load(c))


def servers_die_with_keepers(c, load):
    for server, keeper in zip(SERVERS[:2], KEEPERS):
        heal(c), kill(c, server, keeper)
        if wrong := load.symptom(f"without {server} and {keeper}"):
            return wrong
    return load.end()


@case("--servers", "5", "--read-lease", "1s", bug="R1")
def any_minority_of_the_servers_machines_is_lost(c):
    """Each machine goes with its disk. Every server is lost once, and the last pair takes along a keeper that shared a machine."""
    load = Load(c)
    for lost in ("server-0", "server-1"), ("server-2", "server-3"), ("server-4", "server-0", "keeper-0"):
        assert wait_for(lambda: [len(it["replication"]["members"]) for it in status(c)["logs"]] == [3] * 5, PATIENCE), "a log has no segment"
        kill(c, *lost)
        if "keeper-0" in lost:
            lose_disk(c, "keeper-0")
        if wrong := load.symptom(f"without {', '.join(lost)}"):
            return wrong
        if not wait_for(lambda: sum(it["serving"] for server in status(c).get("servers", []) for it in server["shards"]) == 5, PATIENCE):
            return f"without {', '.join(lost)}, a shard is not served: {problems(c)}"
        replace_the_machines(c, trusts_store=False), must(c, "up", c.dir)
    return load.end()


@case(bug="R1")
def all_servers_and_keepers_are_killed(c):
    load = Load(c)
    return all_die(c, load) or all_die(c, load) or load.end()


def all_die(c, load):
    heal(c), kill(c, *SERVERS, *KEEPERS), must(c, "up", c.dir)
    return load.symptom("after everything was killed")
