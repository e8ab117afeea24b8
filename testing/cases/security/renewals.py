"""Credentials that expire, and are renewed."""
import fcntl, os, time
from harness import background, case, error_of, get, put
from helpers.lab import ask, wait_for
from helpers.links import dropping, port
from helpers.stores import address, frame, mount, said, servers, start, stop_all_but_the_keepers, within

PROMISE = "N73"
TLS = ("--servers", "2", "--mounts", "1", "--gateways", "1", "--tls")


def issue(c, name, role, *options):
    """Returns its file, which it has replaced."""
    assert c.baton("credential", "issue", c.dir, name, "--role", role, "--output", new := c.dir + "/new.pem", *options) == 0
    os.rename(new, pem := f"{c.dir}/{name}.pem")
    return pem


def warnings(c):
    return [it["subject"] for it in ask(c.dir, "status")["problems"] if it["kind"] == "credential_expires"]


def shards(c):
    """How many each server is serving, in rising order."""
    return sorted(sum(shard["serving"] for shard in it["shards"]) for it in (ask(c.dir, "status") or {}).get("servers", []))


def serials(c):
    return {it["credential"] for it in ask(c.dir, "clients")["clients"] if it["name"] == "node"}


@case(*TLS, bug="H205", promise="N76")
def expired_credential_fails_calls_until_it_is_renewed(c):
    put(c.a + "/frame", frame("p")), put(c.a + "/plate", frame("q"))
    ends = time.time() + 20
    node = mount(c, "node", servers(c)[0], "--credential", issue(c, "farm", "read-write", "--valid-for", "20s"), "--dirsync")
    fd = os.open(node + "/plate", os.O_RDONLY)
    time.sleep(max(0, ends - time.time()))
    # Each server and gateway looks at the time once a second.
    assert wait_for(lambda: within(30, os.stat, node + "/absent") != "ENOENT" and isinstance(within(30, os.statvfs, node), str), 30)
    for call, *arguments in (os.mkdir, node + "/shot"), (os.listdir, node), (get, node + "/frame"), (put, node + "/new", b"x"), (os.statvfs, node):
        if (outcome := within(30, call, *arguments)) != "EKEYEXPIRED":
            return f"{call.__name__} gets {outcome!r:.30}"
    if within(30, os.pread, fd, 10, 0) == "a hang":
        return "pread hangs"
    issue(c, "farm", "read-write")
    if not wait_for(lambda: within(30, get, node + "/frame") == frame("p"), 30):
        return "the mount does not take up its new credential"
    if (names := sorted(os.listdir(node))) != ["frame", "plate"]:
        return f"a call that had failed was made later: {names}"


@case("--servers", "1", "--mounts", "1", "--tls", bug="W4323", promise="N76")
def change_whose_answer_is_lost_as_the_credential_expires(c):
    put(c.a + "/frame", b"pixels")
    ends, outcome = time.time() + 20, []
    node = mount(c, "node", servers(c)[0], "--credential", issue(c, "farm", "read-write", "--valid-for", "20s"), "--dirsync")
    fd = os.open(node + "/frame", os.O_RDONLY)
    os.fchmod(fd, 0o640), os.fstat(fd)
    with dropping(f"tcp sport {port(c, 0)}"):
        call = background(lambda: outcome.append(error_of(os.fchmod, fd, 0o600)))
        time.sleep(max(0, ends - time.time()) + 3)
    assert within(60, os.mkdir, node + "/shot") == "EKEYEXPIRED"
    issue(c, "farm", "read-write"), call.join(60)
    if (outcome, mode := os.stat(c.a + "/frame").st_mode & 0o777) not in (([None], 0o600), (["EKEYEXPIRED"], 0o640)):
        return f"fchmod has {f'given {outcome[0]}' if outcome else 'not returned'}, and the mode is {mode:o}"


@case(*TLS, bug="H205", promise="N74")
def locks_and_writes_outlast_two_renewals_and_the_revocation_of_the_old_credentials(c):
    os.chmod(c.a, 0o777), os.mkdir(c.a + "/far"), os.chmod(c.a + "/far", 0o777)
    assert c.baton("move", "/far", "--to", "server-1") == 0
    node = mount(c, "node", servers(c)[0], "--credential", issue(c, "farm", "root-squashed", "--valid-for", "29days"), "--name", "node")
    fcntl.flock(fd := os.open(node + "/log", os.O_WRONLY | os.O_CREAT, 0o444), fcntl.LOCK_EX)
    (old,) = serials(c)
    if not wait_for(lambda: warnings(c) == [f"farm (@{old})"], 30):
        return f"status warns of {warnings(c)}"
    for serial, letter in (old, "a"), (old + 1, "b"):
        os.write(fd, frame(letter))
        issue(c, "farm", "root-squashed")
        if letter == "a":
            assert c.baton("credential", "revoke", c.dir, f"@{serial}") == 0
        if not wait_for(lambda: os.listdir(node) and serials(c) == {serial + 1}, 30):
            return f"the mount shows {serials(c)}"
        assert c.baton("credential", "revoke", c.dir, f"@{serial}") == 0
        time.sleep(3)
        os.fsync(fd), put(node + "/" + letter, b"x"), os.rename(node + "/" + letter, node + "/far/" + letter)
    if get(c.a + "/log") != frame("a") + frame("b") or not error_of(fcntl.flock, os.open(c.a + "/log", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB):
        return "a write or the lock is lost"
    if c.baton("mount", servers(c)[0], node, "--credential", c.dir + "/farm.pem", "--name", "node", "--background"):
        return "to mount it again with the renewed credential is an error"
    if not wait_for(lambda: not warnings(c), 30):
        return f"status still warns of {warnings(c)}"
    assert c.baton("credential", "revoke", c.dir, "farm") == 0
    if not wait_for(lambda: within(30, os.stat, node + "/absent") not in ("ENOENT", "a hang"), 30):
        return "the renewed credential cannot be revoked"


@case(*TLS, bug="H205")
def server_and_gateway_take_up_a_renewal(c):
    pem = issue(c, "servers", "server")
    for role in "server", "gateway":
        start(c, role + "-new", role, c.dir + "/store", "--name", role + "-new", "--listen", address(), "--tls=on", "--credential", pem)
        assert wait_for(lambda role=role: b"joined the cluster" in get(f"{c.dir}/log/{role}-new.log"), 60)
    issue(c, "servers", "server")
    assert c.baton("credential", "revoke", c.dir, "@3") == 0
    time.sleep(8)
    os.mkdir(c.a + "/shot"), put(c.a + "/shot/frame", frame("p"))
    for server in "server-new", "server-0":
        if c.baton("move", "/shot", "--to", server):
            return f"nothing moves to {server}"
    if b"took up a renewed credential" not in get(c.dir + "/log/gateway-new.log"):
        return "the gateway keeps its old credential"


@case("--servers", "3", "--mounts", "1", "--tls", bug="H205", promise="N76")
def credential_of_all_servers_expires(c):
    os.mkdir(c.a + "/far"), put(c.a + "/far/frame", frame("p"))
    assert c.baton("move", "/far", "--to", "server-1") == 0
    stop_all_but_the_keepers(c)
    pem, store = issue(c, "servers", "server"), c.dir + "/store"
    for number, at in enumerate(servers(c)):
        start(c, f"server-{number}", "server", store, "--name", f"server-{number}", "--listen", at, "--tls=on", "--credential", pem)
    assert wait_for(lambda: shards(c) == [1, 1, 1], 60) and c.baton("up", c.dir) == 0
    issue(c, "servers", "server", "--valid-for", "5s")
    assert wait_for(lambda: shards(c) == [0, 0, 3], 90), shards(c)
    for call, *arguments in (os.rename, c.a + "/far/frame", c.a + "/frame"), (os.link, c.a + "/frame", c.a + "/far/link"):
        if outcome := within(60, call, *arguments):
            return f"{call.__name__} between two shards gets {outcome}"
    for role in "server", "gateway":
        has_started, words = said(c, role, store, "--name", "late", "--listen", address(), "--tls=on", "--credential", pem)
        if has_started or "the credential has expired" not in words:
            return f"a {role} says {words!r}"
    issue(c, "servers", "server")
    if not wait_for(lambda: shards(c) == [1, 1, 1], 60):
        return f"after the renewal the servers have {shards(c)} shards"
