"""A shard must stay with, or go to, a server that can serve it, whatever has become of the keepers."""
import signal, time
from harness import case
from helpers.commands import must
from helpers.keepers import KEEPERS, Load, arguments_of, heal, kill, start_keeper
from helpers.lab import start
from helpers.links import dropping

PROMISE = "B10"
GROUP = 4242
# By then a server that has come back has taken its shard home, if it is going to.
HOMECOMING = 10


@case(bug="H1401")
def server_comes_back_while_most_keepers_are_away(c):
    load, arguments = Load(c), arguments_of(c, "server-1")
    kill(c, "server-1")
    assert load.advances()
    kill(c, *KEEPERS[:2])
    assert load.advances()
    start(c, "server-1", *arguments), time.sleep(HOMECOMING)
    return load.symptom("once a server has come back")


@case(bug="H1402")
def one_server_cannot_reach_the_keepers(c):
    load, arguments = Load(c), arguments_of(c, "server-1")
    ports = [(its := arguments_of(c, name))[its.index("--listen") + 1].rsplit(":", 1)[1] for name in KEEPERS]
    with dropping(f"meta skgid {GROUP} tcp dport {{{','.join(ports)}}}", hook="output"):
        kill(c, "server-1")
        start(c, "server-1", *arguments, before=("setpriv", "--regid", str(GROUP), "--clear-groups")), time.sleep(HOMECOMING)
        return load.symptom("with two servers and all keepers well")


@case("--tls", bug="H1405")
def server_restarts_after_all_keepers_are_replaced(c):
    """The new keepers must also come to vouch for the revocations, or the server admits nobody."""
    must(c, "credential", "issue", c.dir, "stolen", "--role", "read-write", "--output", c.dir + "/stolen.pem")
    must(c, "credential", "revoke", c.dir, "stolen")
    load, arguments = Load(c), arguments_of(c, "server-1")
    for old, new in zip(KEEPERS, [start_keeper(c, name, 7440 + it) for it, name in enumerate("abc")]):
        must(c, "keepers", "replace", c.dir, old, new)
    kill(c, *KEEPERS), time.sleep(HOMECOMING)
    kill(c, "a", "server-1"), start(c, "server-1", *arguments), time.sleep(HOMECOMING)
    return load.symptom("after a server's restart")


@case("--read-lease", "1s", bug="H3004")
def paused_host_keeps_its_shard_while_most_keepers_are_away(c):
    load = Load(c)
    kill(c, *KEEPERS[:2])
    # On a busy machine a takeover may have been under way, which now waits for the keepers.
    while not load.advances():
        heal(c), kill(c, *KEEPERS[:2])
    c.signal("server-0", signal.SIGSTOP), time.sleep(4), c.signal("server-0", signal.SIGCONT)
    return load.symptom("after a pause of a server")
