"""Keepers vouch for the log of a shard that begins after they have restarted."""
import json, signal
from harness import case, get
from helpers.lab import wait_for
from helpers.stores import address, said, start, stop, up

PROMISE = "B10"


@case("--servers", "1", "--mounts", "0", "--read-lease", "1s", bug="H1403")
def new_shard_starts_while_one_keeper_is_away(c):
    def have_caught_up():
        statuses = [it["status"] for it in json.loads(said(c, "keepers", "list", c.dir + "/store", "--json")[1])["keepers"]]
        return all(it and it["contents"]["subjects"] > 1 and not it["contents"]["subjects_behind"] for it in statuses)

    for name in ("keeper-1", "keeper-2"):
        assert wait_for(have_caught_up, 60)
        stop(c, name, how=signal.SIGKILL)
        assert up(c)
    assert wait_for(have_caught_up, 60)
    stop(c, "keeper-0", how=signal.SIGKILL)
    start(c, "server-1", "server", c.dir + "/store", "--name", "server-1", "--listen", address())
    if not wait_for(lambda: any(b" serving shard=1" in get(f"{c.dir}/log/server-{it}.log") for it in (0, 1)), 30):
        return "a new shard waits for the one keeper that is away"
