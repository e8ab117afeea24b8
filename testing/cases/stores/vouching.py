"""Keepers vouch for the store, so no older copy of it is served, whatever the servers remember."""
import glob, os, shutil, signal, time
from harness import BATON, WITHOUT_KEEPERS, background, case, get, put, run
from helpers.stores import back_up, copy, frame, mount, put_back, replace_the_machines, said, serve, servers, stop, stop_servers, up, within

PROMISE = "D59"
ONE = ("--servers", "1", "--mounts", "1", "--read-lease", "1s")
SERVES, WENT_BACK, FOREIGN = " serving shard=0", "the store has gone back", "belong to another file system"


def outcome_of_a_start(c, *words):
    """Runs `baton up` on new machines, and returns the first of these words that the server then logs."""
    put(log := c.dir + "/log/server-0.log", b""), replace_the_machines(c)
    starting, deadline = background(up, c), time.time() + 60
    while not (found := [it for it in words if it.encode() in get(log)]):
        assert time.time() < deadline, f"the server has logged none of {words}: {get(log)[-2000:]}"
        time.sleep(0.05)
    stop_servers(c, signal.SIGKILL), starting.join()
    return found[0]


def synced_since_a_backup(c, *folders):
    put(c.a + "/older", frame("o")), back_up(c, *folders), put(c.a + "/newer", frame("n"))
    assert c.baton("down", c.dir) == 0


def adopt_in_place(c):
    assert c.baton("down", c.dir) == 0
    is_adopted, words = said(c, "adopt", c.dir + "/store", "--discard-newer", "--in-place")
    assert is_adopted, words
    assert up(c)


@case(*ONE, bug="L5")
def older_store_on_new_machines(c):
    synced_since_a_backup(c, "store"), put_back(c.dir + "/store")
    if outcome_of_a_start(c, SERVES, WENT_BACK) == SERVES:
        return "an older copy of the store is served by a server that has been told to trust it"
    adopt_in_place(c)
    assert os.listdir(c.a) == ["older"] and get(c.a + "/older") == frame("o")
    put(c.a + "/restored", frame("r"))
    assert c.baton("fsck") == 0


@case(*ONE, bug="L19")
def older_index_in_a_store_that_is_otherwise_the_newest(c):
    synced_since_a_backup(c, "store")
    newest = get(index := c.dir + "/store/index/0+")
    put(index, get(c.dir + "/store-copy/index/0+"))
    if outcome_of_a_start(c, SERVES, WENT_BACK) == SERVES:
        return "a log that has lost its end is served"
    put(index, newest)
    assert up(c) and get(c.a + "/newer") == frame("n")


@case(*ONE, bug="L711")
def older_store_with_one_older_keeper_and_one_empty_one(c):
    """Only the third keeper knows better."""
    synced_since_a_backup(c, "store", "keepers/keeper-0"), put_back(c.dir + "/store")
    copy(c.dir + "/keepers/keeper-0-copy", c.dir + "/keepers/keeper-0"), shutil.rmtree(c.dir + "/keepers/keeper-1")
    if outcome_of_a_start(c, SERVES, WENT_BACK) == SERVES:
        return "two keepers that have forgotten have outvoted the one that has not"


@case(*ONE, bug="L675")
def older_copy_in_its_originals_place(c):
    """It is another directory with the same name."""
    synced_since_a_backup(c, "store")
    os.rename(store := c.dir + "/store", store + "-newest"), os.rename(store + "-copy", store)
    if outcome_of_a_start(c, SERVES, WENT_BACK) == SERVES:
        return "an older copy at the usual URL is taken for a file system of its own"


@case(*ONE, bug="L676")
def store_from_before_an_adoption(c):
    synced_since_a_backup(c, "store"), adopt_in_place(c), put(c.a + "/adopted", frame("a"))
    assert c.baton("down", c.dir) == 0
    put_back(c.dir + "/store")
    if outcome_of_a_start(c, SERVES, FOREIGN) == SERVES:
        return "a store from before an adoption is served"


@case(*ONE, "--tls", bug="S10", promise="D49")
def revocation_that_no_server_has_seen(c):
    """No log has moved since the copy, so only the count of revocations tells."""
    store, file = c.dir + "/store", c.dir + "/stolen.pem"
    assert run(BATON, "credential", "issue", store, "stolen", "--role", "read-write", "--output", file) == 0
    stop(c, "mount-0"), stop_servers(c), copy(store, store + "-copy")
    assert run(BATON, "credential", "revoke", store, "stolen") == 0
    newest = get(store + "/authority+")
    put_back(store), replace_the_machines(c), background(up, c)
    while "lacks revocations" not in said(c, "status")[1]:
        time.sleep(0.1)
    if mount(c, "thief", servers(c)[0], "--credential", file) and within(3, put, c.dir + "/mnt/thief/planted", b"x") is None:
        return "a credential that had been revoked can write again"
    put(store + "/authority+", newest)
    assert up(c) and within(30, put, c.a + "/frame", b"synced") is None


@case(*ONE, bug="L5", promise="D58")
def store_that_lacks_a_run(c):
    for number in range(3):
        put(f"{c.a}/frame-{number}", frame("f", 15_000)), time.sleep(0.2)
    stop(c, "mount-0"), stop_servers(c, signal.SIGKILL)
    lost = sorted(glob.glob(c.dir + "/store/run/0/*+"))[-1]
    key = lost.removeprefix(c.dir + "/store/")[:-1]
    os.rename(lost, c.dir + "/run-put-aside")
    is_adopted, words = said(c, "adopt", c.dir + "/store", "--discard-newer", "--in-place")
    if is_adopted or key not in words:
        return f"adopt does not name the run that is missing: {words}"
    background(up, c)
    while key not in said(c, "status")[1]:
        time.sleep(0.1)
    is_sound, words = said(c, "fsck")
    if is_sound or key not in words:
        return f"fsck does not name the run that is missing: {words}"
    os.rename(c.dir + "/run-put-aside", lost)
    assert up(c) and get(c.a + "/frame-2") == frame("f", 15_000)


@case(*ONE, bug="L57", promise="N68")
def backup_on_top_of_a_quiet_log(c):
    """The backup has no object that would replace the later head of the file's new directory."""
    store = c.dir + "/store"
    os.mkdir(c.a + "/d"), put(c.a + "/old", frame("o")), back_up(c, "store"), os.rename(c.a + "/old", c.a + "/d/moved")
    while sum(len(get(it)) > 32 for it in glob.glob(store + "/dir/*+")) < 2:
        time.sleep(0.2)
    assert c.baton("down", c.dir) == 0
    copy(store + "-copy", store)
    if "of two times" not in (words := said(c, "adopt", store, "--discard-newer", "--in-place")[1]):
        return f"adopt has not noticed that a backup was copied over a store: {words}"
    put_back(store), adopt_in_place(c)
    assert get(c.a + "/old") == frame("o") and os.listdir(c.a + "/d") == []


@case(*WITHOUT_KEEPERS, "--servers", "1", "--mounts", "0", bug="L5")
def store_from_before_the_keepers_under_a_server_that_has_never_served_it(c):
    """Such a copy names no keepers."""
    back_up(c, "store")
    assert c.baton("up", c.dir, "--keepers", "3") == 0 and c.baton("down", c.dir) == 0
    replace_the_machines(c)
    assert up(c) and c.baton("down", c.dir) == 0
    put_back(store := c.dir + "/store")
    if serve(c, store):
        return "a server that has seen the keepers serves a copy from before them"
    assert b"before the file system had keepers" in get(c.dir + "/log/server-0.log")
