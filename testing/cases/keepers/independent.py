"""What an independent test of keepers found. journal/bugs/P4601-what-a-test-of-keepers-found.md has the causes."""
import glob, os, random, signal, tempfile, time
from harness import background, case, error_of, get, put, run
from helpers.commands import command, must
from helpers.keepers import KEEPERS, SERVERS, kill, problems, ring, start_keeper
from helpers.lab import PATIENCE, start, wait_for
from helpers.stores import address, copy, index_of, mount, put_back, stop, up, within

PROMISE = "D59"
ONE = ("--servers", "1", "--mounts", "1")


def take_an_image(c):
    c.signal("server-0", signal.SIGSTOP), time.sleep(0.3), copy(c.dir + "/store", c.dir + "/store-copy"), c.signal("server-0", signal.SIGCONT)


def go_back_to_the_image(c):
    put(c.a + "/later", b"synced"), stop(c, "mount-0"), stop(c, "server-0"), put_back(c.dir + "/store")


@case(*ONE, bug="P4601", promise="B16", fails="always")
def repair_leaves_a_large_directory_readable(c):
    """In the seconds that the store loses, a directory with leaves is written back."""
    head, files = c.dir + "/store/dir/i05+", {f"{c.a}/shot/frame{it}": random.randbytes(15_000) for it in range(40)}
    os.mkdir(c.a + "/shot")
    for path, data in files.items():
        put(path, data)
    assert wait_for(lambda: os.path.exists(head), 60), "it is not written back"
    time.sleep(8), take_an_image(c)
    older, files[c.a + "/shot/frame10"] = get(head), b"new"
    put(c.a + "/shot/frame10", b"new")
    assert wait_for(lambda: get(head) != older, 60), "it is not written back again"
    time.sleep(1), go_back_to_the_image(c), must(c, "keepers", "repair", c.dir + "/store"), must(c, "up", c.dir)
    if bad := [path for path, data in files.items() if within(PATIENCE, get, path) != data]:
        return f"after a repair, {len(bad)} of {len(files)} synced files give {error_of(get, bad[0]) or 'other bytes'}: {problems(c)}"


@case("--mounts", "1", bug="H4602", promise="N26", fails="always")
def change_at_a_quota_is_answered_beside_a_damaged_shard(c):
    """The volume is wholly on shard 0, and shard 2 has never had any of it."""
    must(c, "balancer", "off"), must(c, "volume", "create", "/v", "--files", "10"), must(c, "pin", "/v", "--to", "server-0")
    assert "EDQUOT" in [error_of(put, f"{c.a}/v/{it}", b"x") for it in range(20)]
    c.signal("server-2", signal.SIGSTOP), time.sleep(0.1), put(index_of(c.dir + "/store", 2), b"rot" * 30)
    stop(c, "server-2", how=signal.SIGKILL), time.sleep(8)
    assert not within(PATIENCE, put, c.a + "/elsewhere", b"x"), "shard 0 does not serve"
    if within(PATIENCE, put, c.a + "/v/more", b"x") == "a hang":
        return f"a create at the quota has had no answer for {PATIENCE} s, and an unlink that would make room gets {within(5, os.unlink, c.a + '/v/0')}"


@case("--mounts", "1", bug="L4603")
def drill_with_more_keepers_keeps_the_originals_disks(c):
    """Everything dies under a writer. An adopted copy is then tried in the usual directory, with five keepers in the place of three."""
    store, synced = c.dir + "/store", []

    def render():
        while not error_of(put, f"{c.a}/{len(synced)}", b"frame"):
            synced.append(True)

    background(render)
    assert wait_for(lambda: len(synced) > 50, PATIENCE)
    kill(c, *SERVERS, *KEEPERS, "mount-0"), run("umount", "-l", c.a)
    rings = {name: get(ring(c, name)) for name in KEEPERS}
    os.rename(store, store + "-original"), copy(store + "-original", store)
    must(c, "adopt", store, "--discard-newer", "--accept-unclean")
    # The copy may end in the midst of a write, whose loss a mount of this machine would rightly report when it stops.
    must(c, "up", c.dir, "--keepers", "5", "--mounts", "0"), must(c, "down", c.dir)
    if gone := [name for name in KEEPERS if rings[name] not in map(get, glob.glob(f"{c.dir}/keepers.before-*/{name}/ring"))]:
        return f"the original's rings of {', '.join(gone)} are gone"


@case(*ONE, "--store", "{dir}/store,data={dir}/data", bug="P4604", promise="B16", fails="always")
def repair_needs_no_block_of_a_file_that_is_gone(c):
    """Only the metadata goes back. In the lost seconds a file is made, appended to and deleted."""
    path, blocks = c.a + "/scratch", lambda: set(glob.glob(c.dir + "/data/data/*/**/*+", recursive=True))
    put(c.a + "/old", b"x"), time.sleep(1), take_an_image(c)
    before = blocks()
    put(path, random.randbytes(50_000))
    first, fd = blocks(), os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    for _ in range(6):
        os.write(fd, b"line\n")
    os.close(fd)
    assert wait_for(lambda: blocks() - first, 60), "it is not compacted"
    time.sleep(1), os.unlink(path)
    assert wait_for(lambda: blocks() <= before, 90), "it is not collected"
    go_back_to_the_image(c)
    code, words = command(c, "keepers", "repair", f"{c.dir}/store,data={c.dir}/data")
    if code:
        assert "would lose its older bytes" in words, words
        return f"the repair says: {words}"


@case("--servers", "1", "--mounts", "0", "--keepers", "0", bug="L4605", promise="B16")
def first_client_is_served_only_once_the_log_has_keepers(c):
    """A file is synced just after the first `keepers add`. Then the server's machine dies with its notes, and the store goes back."""
    store, at = c.dir + "/store", address()

    def serve():
        start(c, "server-0", "server", store, "--name", "first", "--listen", at, "--state-dir", tempfile.mkdtemp(dir=c.dir))

    must(c, "down", c.dir), os.rename(store, c.dir + "/earlier"), must(c, "format", store), serve()
    assert wait_for(lambda: command(c, "volume", "create", "/v", "--cluster", at)[0] == 0, PATIENCE), "the server does not start"
    must(c, "keepers", "add", c.dir, *[start_keeper(c, name, 7440 + it) for it, name in enumerate("xyz")])
    os.makedirs(c.dir + "/mnt", exist_ok=True)
    assert (path := mount(c, "first", at)), "with keepers it admits no mount"
    take_an_image(c), put(path + "/v/frame", b"synced")
    kill(c, "server-0", "mount-first"), run("umount", "-l", path), put_back(store), serve()
    if (path := mount(c, "second", at)) and within(20, get, path + "/v/frame") == "ENOENT":
        return "the older store is served, and a synced file gives ENOENT"


@case(*ONE, "--tls", bug="H4606", promise="D49", fails="always")
def lost_revocation_can_be_repeated_after_a_repair(c):
    """The store goes back past the replacement of a credential: one is revoked, and another is issued."""
    store = c.dir + "/store"
    issue = lambda name: must(c, "credential", "issue", store, name, "--role", "root-squashed", "--output", f"{c.dir}/{name}.pem")
    issue("old"), put(c.a + "/frame", b"synced"), time.sleep(3), take_an_image(c)
    must(c, "credential", "revoke", store, "old"), issue("new"), time.sleep(3), go_back_to_the_image(c)
    must(c, "keepers", "repair", store)
    words = command(c, "credential", "revoke", store, "old")[1]
    if not up(c) or within(PATIENCE, get, c.a + "/later") != b"synced":
        return f"no client is admitted after a repair, and `credential revoke` says: {words}"
