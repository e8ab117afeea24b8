"""What `baton up` does with its keepers when a directory and a store meet that do not belong together."""
import glob, os, shutil, tempfile
from harness import case, get, put, run
from helpers.commands import command, must
from helpers.keepers import SERVERS, commits_through, status
from helpers.stores import back_up, put_back

PROMISE = "N58"


@case("--store", "{dir}-store", bug="R1")
def new_directory_for_a_store_whose_keepers_are_gone(c):
    empty_disks = tempfile.mkdtemp(dir=os.readlink(c.dir + "/keepers"))
    put(c.a + "/frame", b"synced"), must(c, "down", c.dir), shutil.rmtree(c.dir)
    os.mkdir(c.dir), os.symlink(empty_disks, c.dir + "/keepers")
    code, words = command(c, "up", c.dir, "--store", c.dir + "-store")
    if code == 0 or "--trust-store" not in words:
        return f"with only empty keepers `up` says: {words}"
    must(c, "up", c.dir, "--trust-store")
    assert get(c.b + "/frame") == b"synced" and commits_through(c)


@case("--mounts", "0", bug="R1")
def directory_without_its_settings_gets_another_store(c):
    must(c, "down", c.dir), os.unlink(c.dir + "/cluster.json")
    code, words = command(c, "up", c.dir, "--store", c.dir + "-other", "--mounts", "0")
    if code or len(glob.glob(c.dir + "/keepers*/keeper-0/ring")) != 2:
        return f"`up` says {words}, and leaves {os.listdir(c.dir)}"


@case("--servers", "1", "--mounts", "0", small="24M", bug="R1")
def directory_without_room_for_keepers_can_do_without(c):
    code, words = command(c, "up", c.small, "--mounts", "0")
    if code == 0 or "No space left" not in words or "--keepers 0" not in words:
        return f"on a small disk `up` says: {words}"
    must(c, "up", c.small, "--keepers", "0")
    assert run("mount", "-o", "remount,size=200M", c.small) == 0
    must(c, "up", c.small, "--keepers", "3")
    if "no keepers" in (words := must(c, "status", "--cluster", c.small)):
        return f"`up` has added keepers, and status says: {words}"
    must(c, "down", c.small)


@case(bug="L5")
def up_on_an_older_store_says_so_and_leaves_no_server(c):
    back_up(c, "store"), put(c.a + "/frame", b"synced"), must(c, "down", c.dir), put_back(c.dir + "/store")
    code, words = command(c, "up", c.dir, "--trust-store")
    if code == 0 or "the store has gone back" not in words or any(map(c.is_running, SERVERS)):
        return f"on an older copy of its store `up` says: {words}"
    must(c, "adopt", c.dir + "/store", "--discard-newer", "--in-place"), must(c, "up", c.dir)
    assert os.listdir(c.a) == []


@case("--servers", "1", "--mounts", "0", bug="R1")
def only_a_store_that_has_never_been_served_gains_keepers_unasked(c):
    must(c, "down", c.dir)
    for name, is_served, level in ("fresh", False, 18), ("served", True, 16):
        must(c, "format", store := f"{c.dir}-{name}"), shutil.rmtree(c.dir)
        if is_served:
            must(c, "up", c.dir, "--store", store, "--mounts", "0", "--keepers", "0"), must(c, "down", c.dir), shutil.rmtree(c.dir)
        must(c, "up", c.dir, "--store", store, "--mounts", "0")
        if status(c)["level"] != level:
            return f"a {name} store has got level {status(c)['level']}"
        must(c, "down", c.dir)
