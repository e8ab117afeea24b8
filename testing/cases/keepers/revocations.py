"""Credentials that are revoked while most keepers are away, and older copies of the store."""
from harness import case, get, put
from helpers.commands import must
from helpers.keepers import kill, problems
from helpers.lab import PATIENCE, wait_for
from helpers.stores import said, stop_servers

PROMISE = "D49"
ONE = ("--servers", "1", "--mounts", "0", "--read-lease", "1s", "--tls")


def issue(c, *names):
    """Returns the authority as it is then, with no server running that could mend an older one."""
    for name in names:
        must(c, "credential", "issue", c.dir + "/store", name, "--role", "admin", "--output", f"{c.dir}/{name}.pem")
    stop_servers(c)
    return get(c.dir + "/store/authority+")


def revoke(c, name):
    return said(c, "credential", "revoke", c.dir + "/store", name)


def is_admitted(c, name):
    return c.baton("clients", "--credential", f"{c.dir}/{name}.pem") == 0


@case(*ONE, bug="S10")
def revocation_that_no_keeper_has_noted(c):
    older = issue(c, "stolen")
    kill(c, "keeper-0", "keeper-1")
    is_confirmed, words = revoke(c, "stolen")
    if is_confirmed:
        return "a revocation succeeds that an older copy of the store would undo"
    assert "no answer from keeper-0, keeper-1" in words, words
    must(c, "up", c.dir)
    if is_admitted(c, "stolen"):
        return "a revocation that awaits the keepers is not in force"
    assert revoke(c, "stolen")[0]
    stop_servers(c), put(c.dir + "/store/authority+", older)
    assert revoke(c, "stolen")[0] and c.baton("up", c.dir) == 0, "revoking the same again does not mend an older copy"


@case(*ONE, bug="S10")
def revocation_on_top_of_an_older_copy(c):
    """The store has as many revocations as the keepers have counted, but another one."""
    older = issue(c, "stolen", "retired")
    assert revoke(c, "stolen")[0]
    kill(c, "keeper-0", "keeper-1", "keeper-2"), put(c.dir + "/store/authority+", older)
    revoke(c, "retired"), c.baton("up", c.dir)
    assert wait_for(lambda: is_admitted(c, "stolen") or "lacks revocations" in problems(c).get("authority", ""), PATIENCE)
    if is_admitted(c, "stolen"):
        return "a credential whose revocation had succeeded is admitted again"
