"""A new file system is safe by default."""
import os
from harness import case, get, put
from helpers.commands import begin, command, end_of, must
from helpers.keepers import kill, start_keeper
from helpers.lab import PATIENCE, ask, at_home, start, wait_for
from helpers.stores import ALONE, address, index_of, mount

PROMISE = "N108"


def serve_by_hand(c, *flags, names="a"):
    """Puts a new file system in the place of the cluster's. Returns its servers' addresses."""
    must(c, "down", c.dir), os.rename(c.dir + "/store", c.dir + "/earlier"), must(c, "format", c.dir + "/store", *flags)
    addresses = {name: address() for name in names}
    for number, (name, at) in enumerate(addresses.items()):
        start(c, name, "server", c.dir + "/store", "--name", name, "--listen", at)
        assert wait_for(lambda: at_home(ask(addresses["a"], "status")) > number, PATIENCE), "a server does not start"
    return addresses


@case(*ALONE, "--keepers", "0", bug="L4345")
def new_file_system_admits_no_client_until_it_has_keepers(c):
    servers = serve_by_hand(c, names="ab")
    at = servers["a"]
    if mount(c, "early", at):
        return "a file system that was only formatted admits a mount"
    os.mkdir(tree := c.dir + "/tree"), put(tree + "/frame", b"pixels")
    imported, status = command(c, "import", tree, "/tree", "--cluster", at), command(c, "status", "--cluster", at)
    for who, words in ("a mount", get(c.dir + "/log/mount-early.log").decode()), ("import", imported[1]), ("status", status[1]), ("the log", get(c.dir + "/log/a.log").decode()):
        if "admits no client until it has keepers" not in words or "baton keepers add" not in words:
            return f"{who} says: {words}"
    must(c, "volume", "create", "/show", "--cluster", at)
    keepers = [start_keeper(c, name, 7440 + it) for it, name in enumerate("xyz")]
    kill(c, "b")
    if "b does not answer" not in (words := command(c, "keepers", "add", c.dir, *keepers)[1]) or mount(c, "still-early", at):
        return f"while a server is down, `keepers add` says: {words}"
    start(c, "b", "server", c.dir + "/store", "--name", "b", "--listen", servers["b"])
    assert wait_for(lambda: at_home(ask(at, "status")) == 2, PATIENCE)
    must(c, "keepers", "add", c.dir, *keepers)
    if not (path := mount(c, "late", at)):
        return "with keepers it admits no mount either"
    put(path + "/show/frame", b"pixels")


@case(*ALONE, "--keepers", "0", bug="L4345")
def file_system_without_keepers_on_purpose_admits_clients(c):
    put(c.a + "/frame", b"pixels")
    if not (path := mount(c, "node", serve_by_hand(c, "--without-keepers")["a"])):
        return "it admits no mount"
    put(path + "/frame", b"pixels")


@case(*ALONE, "--keepers", "0", bug="L4605", promise="B16")
def first_keepers_are_added_only_once_the_logs_use_them(c):
    serve_by_hand(c, "--without-keepers", names="ab")
    words = must(c, "keepers", "add", c.dir, *[start_keeper(c, name, 7440 + it) for it, name in enumerate("xyz")])
    assert "Added" in words, words
    if behind := [shard for shard in (0, 1) if not index_of(c.dir + "/store", shard)]:
        return f"the logs of shards {behind} are still objects, after: {words}"


@case(*ALONE, "--keepers", "0", bug="L4605", promise="B16")
def client_that_comes_before_the_add_has_returned_is_served_through_keepers(c):
    at, store = serve_by_hand(c)["a"], c.dir + "/store"
    os.mkdir(tree := c.dir + "/tree"), put(tree + "/frame", b"pixels")
    superblock, keepers = get(store + "/superblock+"), [start_keeper(c, name, 7440 + it) for it, name in enumerate("xyz")]
    add = begin(c, "keepers", "add", c.dir, *keepers)
    assert wait_for(lambda: get(store + "/superblock+") != superblock, PATIENCE), "the level is not raised"
    must(c, "import", tree, "/tree", "--cluster", at)
    has_keepers = index_of(store)
    assert end_of(add)[0] == 0
    if not has_keepers:
        return "an import has been answered by a log without keepers"


@case("--mounts", "0", small="100m", bug="L4344")
def keeper_refuses_a_directory_in_memory(c):
    must(c, "credential", "issue", c.dir, "new", "--role", "keeper", "--output", credential := c.dir + "/new.pem")
    keeper = begin(c, "keeper", "--credential", credential, "--name", "new", "--listen", address(), "--dir", c.small + "/kept")
    if not wait_for(lambda: keeper.poll() is not None or os.path.exists(c.small + "/kept/ring"), PATIENCE) or keeper.poll() is None:
        return "a keeper makes its ring on tmpfs"
    code, words = end_of(keeper)
    if code == 0 or "is in memory" not in words:
        return f"on tmpfs a keeper says: {words}"
