"""Stores that have gone back in time, and look whole from inside."""
import glob, os, shutil, signal, time
from harness import BATON, WITHOUT_KEEPERS, case, get, put, run
from helpers.constants import SHORT_LEASE
from helpers.stores import SPLIT, copy, put_back, records, replace_the_machines, said, serve, stop, up, within

PROMISE = "D59"
ONE = (*SHORT_LEASE, "--servers", "1", "--mounts", "1")


def lose_a_sync_that_no_anchor_covers(c):
    """A small file needs no block, so it can be synced while the data store takes no writes. Putting the anchor back stands for that."""
    assert c.baton("down", c.dir) == 0
    copy(c.dir + "/meta", c.dir + "/meta-copy")
    anchor = get(path := glob.glob(c.dir + "/data/data/*/anchor.0+")[0])
    assert up(c)
    put(c.a + "/note", b"synced"), time.sleep(1)
    stop(c, "server-0", "mount-0", how=signal.SIGKILL)
    put_back(c.dir + "/meta"), put(path, anchor)


@case(*ONE, *SPLIT, bug="U3", twin=True)
def metadata_put_back_behind_a_stalled_anchor(c):
    lose_a_sync_that_no_anchor_covers(c)
    if up(c):
        return f"the older metadata is served, and a synced file gives {within(10, get, c.a + '/note')}"
    assert b"run `baton adopt`" in get(c.dir + "/log/server-0.log")
    if run(BATON, "adopt", f"{c.dir}/meta,data={c.dir}/data", "--discard-newer", "--in-place") or not up(c):
        return "the older metadata cannot be adopted"


@case(*WITHOUT_KEEPERS, *ONE, *SPLIT, bug="L19")
def metadata_put_back_under_servers_with_empty_disks(c):
    """vouching.py has the same with keepers, which need no note."""
    lose_a_sync_that_no_anchor_covers(c)
    replace_the_machines(c, trusts_store=False)
    is_up, words = said(c, "up", c.dir)
    if is_up:
        return f"the older metadata is served, and a synced file gives {within(10, get, c.a + '/note')}"
    assert "--trust-store" in words, words
    assert c.baton("up", c.dir, "--trust-store") == 0 and c.baton("down", c.dir) == 0 and up(c, 100)


@case(*WITHOUT_KEEPERS, *ONE, bug="U3", promise="D54")
def server_needs_no_disk_for_its_note(c):
    """With keepers it needs no note."""
    assert c.baton("down", c.dir) == 0
    os.environ |= {"STATE_DIRECTORY": "/dev/null/state", "BATON_TRUST_STORE": "1"}
    if not up(c) or within(30, put, c.a + "/note", b"synced"):
        return "a server that cannot write its note does not serve"


@case("--servers", "1", "--mounts", "0", bug="U5", promise="N68")
def old_backup_on_top_of_a_log_without_landmarks(c):
    """The later record lies where no replay looks, so only its name matters."""
    os.mkdir(top := c.dir + "/old")
    assert run("tar", "-xzf", "testing/formats/stores/12.tar.gz", "-C", top) == 0
    shutil.copy(records(store := top + "/store")[-1], f"{store}/log/0/{0x12345:016x}+")
    if serve(c, store, "old"):
        return "a backup is served although a later record lies beyond its log's end"
    assert b"later records are there" in get(c.dir + "/log/old.log")
