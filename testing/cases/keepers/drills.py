"""What is done with a copy of the store must leave the original's keepers as they were."""
import glob, os, shutil
from harness import case, get, put
from helpers.commands import command, must
from helpers.keepers import KEEPERS, SERVERS, arguments_of, ring
from helpers.lab import PATIENCE, start, wait_for
from helpers.stores import address, copy, put_back, stop

PROMISE = "D59"


@case("--mounts", "0", bug="L4342")
def adopted_copy_wipes_no_disk_of_an_unrelated_file_system(c):
    """The keepers are given the credentials of another file system by mistake."""
    other, arguments = c.dir + "-other", [arguments_of(c, name) for name in KEEPERS]
    must(c, "down", c.dir)
    try:
        must(c, "up", other, "--mounts", "0")
    finally:
        must(c, "down", other)
    copy(other + "/store", adopted := c.dir + "/adopted"), must(c, "adopt", adopted, "--discard-newer")
    for name, its in zip(KEEPERS, arguments):
        its[its.index("--credential") + 1] = credential = f"{c.dir}/{name}.pem"
        must(c, "credential", "issue", adopted, name, "--role", "keeper", "--output", credential), start(c, name, *its)
    assert wait_for(lambda: c.times_logged("keeper-*", "keeping") == 6, PATIENCE)
    code, words = command(c, "keepers", "add", adopted, *(f"{name}={its[its.index('--listen') + 1]}" for name, its in zip(KEEPERS, arguments)))
    if code == 0 or "belongs to another file system" not in words:
        return f"`keepers add` says: {words}"
    stop(c, *KEEPERS), must(c, "up", c.dir)


@case("--mounts", "1", bug="L4342")
def drill_in_the_usual_directory_keeps_the_originals_disks(c):
    store = c.dir + "/store"
    put(c.a + "/frame", b"synced"), must(c, "down", c.dir)
    rings = {name: get(ring(c, name)) for name in KEEPERS}
    os.rename(store, store + "-original"), copy(store + "-original", store)
    must(c, "adopt", store, "--discard-newer"), must(c, "up", c.dir), must(c, "down", c.dir)
    aside = {name: glob.glob(f"{c.dir}/keepers.before-*/{name}") for name in KEEPERS}
    if not all(its and get(its[0] + "/ring") == rings[name] for name, its in aside.items()):
        return "the original's rings are gone"
    shutil.rmtree(store), os.rename(store + "-original", store)
    for name, [folder] in aside.items():
        shutil.copy(folder + "/ring", ring(c, name))
    must(c, "up", c.dir)
    if get(c.a + "/frame") != b"synced":
        return "the original has changed"


def with_an_older_store(c, join):
    """A fourth server tries to join an older image of the store, and then the newest."""
    store = c.dir + "/store"
    must(c, "down", c.dir), copy(store, store + "-copy"), must(c, "up", c.dir)
    stop(c, *SERVERS), copy(store, store + "-newest"), put_back(store)
    join(store)
    stop(c, *SERVERS), shutil.rmtree(store + "-copy"), os.rename(store + "-newest", store + "-copy"), put_back(store)
    for step in ("keepers", "remove", c.dir, "keeper-3"), ("up", c.dir, "--servers", "4"):
        step[0] == "up" or command(c, "up", c.dir)
        code, words = command(c, *step)
        if code:
            return f"on the newest store, `{step[0]}` says: {words}"


@case("--mounts", "0", "--keepers", "4", bug="H4343")
def new_server_on_an_older_store_does_not_spoil_the_newest(c):
    def join(store):
        start(c, "server-3", "server", store, "--name", "server-3", "--listen", address())
        assert wait_for(lambda: c.times_logged("server-3", "serving shard=3") or c.times_logged("server-3", "cannot join"), PATIENCE)
        stop(c, "server-3")

    return with_an_older_store(c, join)


@case("--mounts", "0", "--keepers", "4", bug="H4343")
def up_with_a_new_server_on_an_older_store_does_not_spoil_the_newest(c):
    def join(_):
        code, words = command(c, "up", c.dir, "--servers", "4")
        assert code and "gone back" in words, words

    return with_an_older_store(c, join)
