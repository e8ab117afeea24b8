"""A repair destroys nothing that the store or the keepers still have, and leaves nothing that nobody knows of."""
import glob, os, random, signal, time
from harness import case, get, put
from helpers.commands import command, must
from helpers.lab import PATIENCE, wait_for
from helpers.stores import copy, put_back, stop, within

PROMISE = "B16"
ONE = ("--servers", "1", "--mounts", "1")


def lose_and_repair(c, meanwhile):
    """The store goes back past `meanwhile`. Returns the repair's status and words."""
    store = c.dir + "/store"
    c.signal("server-0", signal.SIGSTOP), time.sleep(0.2), copy(store, store + "-copy"), c.signal("server-0", signal.SIGCONT)
    meanwhile(), stop(c, "mount-0"), stop(c, "server-0"), put_back(store)
    return command(c, "keepers", "repair", store)


def objects(c, pattern):
    return set(glob.glob(f"{c.dir}/store/{pattern}+", recursive=True))


@case(*ONE, bug="L4004")
def repair_keeps_the_old_bytes_of_a_file_that_was_compacted(c):
    path, old = c.a + "/log", random.randbytes(50_000)
    put(path, old), must(c, "down", c.dir), must(c, "up", c.dir)

    def append():
        before, fd = objects(c, "data/**/*"), os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
        for _ in range(6):
            os.write(fd, b"line\n")
        os.close(fd)
        assert wait_for(lambda: objects(c, "data/**/*") - before, PATIENCE), "it is not compacted"
        time.sleep(1), put(c.a + "/later", b"")

    code, words = lose_and_repair(c, append)
    if code:
        assert "would lose its older bytes" in words, words
        must(c, "adopt", c.dir + "/store", "--discard-newer", "--in-place", "--accept-unclean")
    must(c, "up", c.dir)
    if (now := within(PATIENCE, get, path))[:len(old)] != old:
        return f"after a repair that ended with {code}, the file gives {now!r:.20}"


@case(*ONE, bug="P4006")
def repair_stores_the_segments_of_events_again(c):
    must(c, "volume", "create", "/v", "--events", "100s"), put(c.a + "/v/before", b"x")

    def close_a_segment():
        put(c.a + "/v/after", b"x")
        assert wait_for(lambda: objects(c, "event*/**/*"), PATIENCE), "no segment is stored"
        time.sleep(1), put(c.a + "/later", b"")

    code, words = lose_and_repair(c, close_a_segment)
    assert code == 0, words
    must(c, "up", c.dir)
    code, words = command(c, "events", "/v")
    if code or "before" not in words or "after" not in words:
        return f"after a repair, `events` says: {words}"


@case(*ONE, "--tls", bug="S4005", promise="N78")
def repair_revokes_a_credential_that_the_store_has_lost(c):
    os.environ["BATON_CREDENTIAL"] = c.dir + "/credentials/admin.pem"
    issue = lambda name: must(c, "credential", "issue", c.dir, name, "--role", "admin", "--output", f"{c.dir}/{name}.pem")
    code, words = lose_and_repair(c, lambda: issue("contractor"))
    assert code == 0, words
    must(c, "up", c.dir), issue("successor")
    if command(c, "volume", "create", "/theirs", "--credential", c.dir + "/contractor.pem")[0] == 0:
        return "a credential that is not listed still makes volumes"
    if not wait_for(lambda: command(c, "volume", "create", "/ours", "--credential", c.dir + "/successor.pem")[0] == 0, PATIENCE):
        return "the next credential does not work"
