"""Servers with disks of their own, whose store goes back in time. Whoever has seen a log go further must stop the others."""
import glob, os, re, signal, time
from harness import BATON, case, get, put, run
from helpers.buckets import Bucket, bucket
from helpers.stores import address, copy, mount, put_back, start, stop, within

PROMISE = "D59"
NO_CLUSTER = ("--servers", "1", "--mounts", "0")
SERVES, WAITS, REFUSES = b" serving shard=0", b"waiting for another server", b"has been seen to go further"


def formatted(c):
    os.makedirs(c.dir + "/mnt", exist_ok=True)
    assert run(BATON, "format", "--without-keepers", store := c.dir + "/film", "--read-lease", "1s") == 0
    return store


def machine(c, name, *flags, store=None, disk=None):
    """Starts a server, and returns its address."""
    put(f"{c.dir}/log/{name}.log", b"")
    start(c, name, "server", store or c.dir + "/film", "--name", name, "--listen", at := address(), "--keyless", "--state-dir", f"{c.dir}/disk-{disk or name}", *flags)
    return at


def first_of(c, name, *words, since=0):
    """Waits until the server has logged one of these, and returns it, or None if it ends first."""
    deadline = time.time() + 120
    while time.time() < deadline:
        try:
            has_ended = os.waitid(os.P_PID, c.pid(name), os.WEXITED | os.WNOHANG | os.WNOWAIT)
        except ChildProcessError:  # Python reaps one that has ended by the time that its Popen is dropped.
            has_ended = True
        log = get(f"{c.dir}/log/{name}.log")[since:]
        if (found := [it for it in words if it in log]) or has_ended:
            return min(found, key=log.index, default=None)
        time.sleep(0.05)
    raise AssertionError(f"{name} has logged none of {words}: {log[-2000:]}")


def await_records(store, count):
    """Until shard 0 has logged so many more."""
    keys = lambda: [*Bucket.objects, *glob.glob(store + "/log/0/*+")]
    last = lambda: max(int(it.rstrip("+")[-16:], 16) for it in keys() if "/log/0/0" in it)
    goal = last() + count
    while last() < goal:
        time.sleep(0.05)


def backed_up(c):
    """`first` has served the store, and it has been copied since."""
    store = formatted(c)
    machine(c, "first"), first_of(c, "first", SERVES), stop(c, "first")
    copy(store, store + "-copy")
    return store


def sync_a_file(c, name, *flags, **more):
    at = machine(c, name, *flags, **more)
    assert first_of(c, name, SERVES)
    put(mount(c, name, at) + "/frame", b"synced")
    stop(c, "mount-" + name)


@case(*NO_CLUSTER, bug="L5", promise="B15")
def server_with_an_empty_disk_waits_for_one_with_a_note(c):
    backed_up(c)
    machine(c, "new")
    if first_of(c, "new", WAITS, b"joined the cluster") != WAITS:
        return "a server that cannot tell its store from an older copy has not waited"
    machine(c, "first")
    assert first_of(c, "new", b" serving shard=1")


@case(*NO_CLUSTER, small="64M", bug="L5", promise="B15")
def server_with_an_empty_disk_joins_on_a_full_store(c):
    assert run(BATON, "format", "--without-keepers", store := c.small + "/film", "--read-lease", "1s") == 0
    machine(c, "first", store=store), first_of(c, "first", SERVES)
    at = machine(c, "second", store=store)
    assert first_of(c, "second", b" serving shard=1")
    stop(c, "second"), put(c.dir + "/log/second.log", b""), c.fill()
    start(c, "second", "server", store, "--name", "second", "--listen", at, "--keyless", "--state-dir", c.dir + "/empty")
    assert first_of(c, "second", b"joined the cluster")


@case(*NO_CLUSTER, bug="L19")
def server_with_a_stale_note_beside_a_newer_one(c):
    store = backed_up(c)
    sync_a_file(c, "second", disk="first"), stop(c, "second")
    put_back(store), machine(c, "first")
    if first_of(c, "first", SERVES, REFUSES) == SERVES:
        return "an older copy is served, although the server's own machine has a note of a longer log"


@case(*NO_CLUSTER, bug="S10")
def older_copy_takes_the_place_of_its_original(c):
    """It is another directory, or another pool, with the same name."""
    store = backed_up(c)
    sync_a_file(c, "first"), stop(c, "first")
    os.rename(store, store + "-newest"), os.rename(store + "-copy", store), machine(c, "first")
    if first_of(c, "first", SERVES):
        return "a server takes an older copy at its usual URL for a file system of its own"
    os.rename(store, store + "-copy"), copy(store + "-newest", store), machine(c, "first")
    assert first_of(c, "first", SERVES)


@case(*NO_CLUSTER, bug="L670")
def new_machine_is_first_on_a_copy_in_its_originals_place(c):
    store = backed_up(c)
    sync_a_file(c, "first"), stop(c, "first")
    os.rename(store, store + "-newest"), os.rename(store + "-copy", store), machine(c, "new")
    assert first_of(c, "new", SERVES), "nothing tells this one"
    machine(c, "first")
    if first_of(c, "first", b"joined the cluster"):
        return "a server has ignored its note, since another had served the copy"


@case(*NO_CLUSTER, bug="L710")
def idle_store_goes_back_under_its_server(c):
    """Only heartbeats are lost, but no successor gets past the gap."""
    assert run(BATON, "format", "--without-keepers", url := bucket(c), "--read-lease", "1s", seconds=120) == 0
    at = machine(c, "first", store=url)
    assert first_of(c, "first", SERVES)
    put((node := mount(c, "node", at)) + "/older", b"synced"), await_records(url, 16)
    with Bucket.lock:
        older = dict(Bucket.objects)
    await_records(url, 8)
    with Bucket.lock:
        Bucket.objects = older
    if within(60, put, node + "/frame", b"synced") is None:
        return "a sync is confirmed on top of a log with a gap"


@case(*NO_CLUSTER, bug="L711")
def server_that_knows_better_comes_after_one_that_does_not(c):
    store = backed_up(c)
    copy(c.dir + "/disk-first", c.dir + "/disk-second")
    sync_a_file(c, "second"), stop(c, "second")
    lost = len(os.listdir(store + "/log/0")) + 16
    put_back(store), machine(c, "first")
    assert first_of(c, "first", SERVES), "nothing tells this one"
    await_records(store, lost)
    machine(c, "second")
    if first_of(c, "second", b"joined the cluster"):
        return "a server has joined on a log that has grown over its own records"
    assert first_of(c, "first", REFUSES)
    stop(c, "first")
    assert run(BATON, "adopt", store, "--discard-newer", "--in-place") == 0
    sync_a_file(c, "first")


@case(*NO_CLUSTER, bug="L712")
def server_that_has_only_heard_of_a_log_remembers_it(c):
    """Shard 0 alone goes back, and its own server is gone for good."""
    store = backed_up(c)
    machine(c, "first"), first_of(c, "first", SERVES)
    machine(c, "second"), first_of(c, "second", b" serving shard=1")
    deadline = time.time() + 60
    # Those are the slots of shard 0.
    while not any(get(glob.glob(c.dir + "/disk-second/*")[0])[128:384]) and time.time() < deadline:
        time.sleep(0.05)
    stop(c, "second", "first", how=signal.SIGKILL)
    for pattern in ("log/0/*+", "shard/0+", "end/0+", "data/*/anchor.0+"):
        for path in glob.glob(pattern, root_dir=store):
            os.unlink(f"{store}/{path}")
        for path in glob.glob(pattern, root_dir=store + "-copy"):
            copy(f"{store}-copy/{path}", f"{store}/{path}")
    machine(c, "second")
    if first_of(c, "second", SERVES, REFUSES) == SERVES:
        return "a server serves a log that it has heard go further"


def move(store, old):
    """A whole copy takes its place."""
    os.rename(store, store + old), copy(store + old, store)


def await_own_terms(c, sites):
    """Until `first` has noted a term of its own at so many sites. That is the third slot."""
    while sum(any(get(it)[256:384]) for it in glob.glob(c.dir + "/disk-first/*")) < sites:
        time.sleep(0.05)


def served_and_moved(c):
    store = formatted(c)
    machine(c, "first"), await_own_terms(c, 1), stop(c, "first")
    move(store, "-old")
    return store


def call_it_a_trial(c):
    """Does what `first` has advised in refusing its store."""
    assert first_of(c, "first", SERVES) is None
    os.unlink(re.search(rb", delete (\S+)", get(c.dir + "/log/first.log"))[1])


@case(*NO_CLUSTER, bug="H677")
def store_is_moved_after_a_rehearsal(c):
    store = served_and_moved(c)
    machine(c, "first"), await_own_terms(c, 2), stop(c, "first")
    os.rename(store, store + "-trial"), os.rename(store + "-old", store)
    machine(c, "first"), call_it_a_trial(c)
    sync_a_file(c, "first"), stop(c, "first")
    move(store, "-old")
    at = machine(c, "first")
    if first_of(c, "first", SERVES, REFUSES) != SERVES:
        return "the newest store is refused by the note of a rehearsal"
    assert get(mount(c, "node", at) + "/frame") == b"synced"


@case(*NO_CLUSTER, bug="L675")
def store_from_before_a_move_comes_back(c):
    store = served_and_moved(c)
    sync_a_file(c, "first"), await_own_terms(c, 2), stop(c, "first")
    os.rename(store, store + "-newest"), os.rename(store + "-old", store), machine(c, "first")
    if first_of(c, "first", SERVES, REFUSES) == SERVES:
        return "a server with all its notes serves the store that it has moved away from"


@case(*NO_CLUSTER, bug="L675")
def store_from_before_a_move_comes_back_after_a_restart_and_goes_again(c):
    store = served_and_moved(c)
    sync_a_file(c, "first"), await_own_terms(c, 2), stop(c, "first")
    machine(c, "first"), first_of(c, "first", SERVES), stop(c, "first")
    os.rename(store, store + "-newest"), os.rename(store + "-old", store), machine(c, "first", "--trust-store")
    if first_of(c, "first", SERVES, b"is from before a move") != b"is from before a move":
        return "a server with all its notes does not refuse the store that it has moved away from"
    os.rename(store, store + "-old"), os.rename(store + "-newest", store)
    at = machine(c, "first")
    assert first_of(c, "first", SERVES)
    assert get(mount(c, "node", at) + "/frame") == b"synced"


@case(*NO_CLUSTER, bug="L676")
def backup_from_before_an_adoption_is_put_back(c):
    store = backed_up(c)
    assert run(BATON, "adopt", store, "--discard-newer", "--in-place", seconds=120) == 0
    sync_a_file(c, "first"), stop(c, "first")
    put_back(store), machine(c, "first")
    if first_of(c, "first", SERVES, b"is from before an adoption") != b"is from before an adoption":
        return "a server with all its notes does not refuse an earlier generation"
    assert run(BATON, "adopt", store, "--discard-newer", "--in-place", seconds=120) == 0
    machine(c, "first")
    assert first_of(c, "first", SERVES)


@case(*NO_CLUSTER, bug="L676")
def backup_from_before_an_adoption_in_a_new_folder(c):
    store = backed_up(c)
    assert run(BATON, "adopt", store, "--discard-newer", "--in-place", seconds=120) == 0
    sync_a_file(c, "first"), stop(c, "first")
    os.rename(store, store + "-newest"), os.rename(store + "-copy", store), machine(c, "first")
    if first_of(c, "first", SERVES, REFUSES) == SERVES:
        return "a server with all its notes serves an earlier generation at its usual URL"


def restore(c, store, old):
    """The backup is adopted and served in a new folder at the usual URL."""
    os.rename(store, store + old), copy(store + "-copy", store)
    assert run(BATON, "adopt", store, "--discard-newer", seconds=120) == 0
    machine(c, "first")
    assert first_of(c, "first", SERVES)
    stop(c, "first")


@case(*NO_CLUSTER, bug="L676")
def stores_that_a_restore_has_replaced_come_back(c):
    store = backed_up(c)
    restore(c, store, "-original"), restore(c, store, "-first-restore")
    for leaves, comes in (("-newest", "-first-restore"), ("-first-restore", "-original")):
        os.rename(store, store + leaves), os.rename(store + comes, store), machine(c, "first")
        if first_of(c, "first", SERVES):
            return f"a server with all its notes serves film{comes}, which a restore has replaced"
    call_it_a_trial(c), sync_a_file(c, "first")


@case(*NO_CLUSTER, bug="H678")
def store_is_adopted_under_a_server_that_waits(c):
    store = backed_up(c)
    machine(c, "first", disk="empty")
    assert first_of(c, "first", WAITS)
    assert run(BATON, "adopt", store, "--discard-newer", "--in-place", seconds=120) == 0
    if within(90, os.waitid, os.P_PID, c.pid("first"), os.WEXITED | os.WNOWAIT) == "a hang":
        return "a server neither serves nor ends after the adoption that it has asked for"
    assert first_of(c, "first", b"start it again")
    sync_a_file(c, "first", disk="empty")
