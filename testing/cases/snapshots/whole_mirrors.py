"""A run of `baton mirror` succeeds only if the mirror has all that it should, and nothing drops a last copy."""
import glob, json, os, shutil, signal, time
from harness import Cluster, case, error_of, put
from helpers.commands import begin, command, end_of, must, stop_once
from helpers.mirrors import ALONE, FRAME, blocks, hide, listed, restored, show
from helpers.processes import wait_until

PROMISE = "N22"


@case(*ALONE, bug="W3301")
def older_snapshot_that_lacks_a_file_fails_every_run_until_it_is_given_up(c):
    top, vault = show(c)
    put(top + "/frame", FRAME), must(c, "snapshot", "create", "moana@final"), hide(blocks(c)), put(top + "/frame", b"again")
    statuses = [command(c, *it)[0] for it in [("mirror", "moana", vault)] * 2 + [("restore", vault, "--verify")]]
    if statuses != [1, 1, 1]:
        return f"@final lacks its frame, and two runs and --verify exited with {statuses}"
    assert restored(c, vault, "frame") == b"again"
    must(c, "mirror", "moana", vault, "--give-up", "final"), must(c, "mirror", "moana", vault), must(c, "restore", vault, "--verify")
    assert "final" in listed(vault) and command(c, "restore", vault + "@final", "--verify")[0] == 1


@case(*ALONE, bug="L3302")
def snapshots_in_the_mirror_are_mended_once_the_volume_is(c):
    top, vault = show(c)
    put(top + "/frame", FRAME), must(c, "snapshot", "create", "moana@final")
    repair = hide(blocks(c))
    assert command(c, "mirror", "moana", vault)[0] == 1
    lacking = listed(vault)
    put(top + "/frame", FRAME[::-1]), command(c, "mirror", "moana", vault), repair(), must(c, "mirror", "moana", vault)
    if unmended := [it for it in lacking if restored(c, f"{vault}@{it}", "frame") != FRAME]:
        return f"the run has succeeded, and {unmended} still lack the frame"
    assert restored(c, vault, "frame") == FRAME[::-1] and listed(vault)[:2] == lacking and len(listed(vault)) == 4
    assert len(os.listdir(top + "/.snapshot")) == 2
    must(c, "mirror", "moana", vault, "--keep", "yearly=1"), must(c, "restore", vault, "--verify")
    assert restored(c, vault + "@final", "frame") == FRAME and restored(c, vault, "frame") == FRAME[::-1]


@case(*ALONE, bug="W3303")
def run_whose_snapshot_is_deleted_takes_another(c):
    top, vault = show(c)
    must(c, "mirror", "moana", vault)
    for number in range(300):
        os.makedirs(f"{top}/{number}/frames")
    put(top + "/frame", FRAME)
    before = set(os.listdir(top + "/.snapshot"))
    new = lambda: set(os.listdir(top + "/.snapshot")) - before
    if stop_once(mirror := begin(c, "mirror", "moana", vault), new):
        must(c, "snapshot", "delete", "moana@" + new().pop()), mirror.send_signal(signal.SIGCONT)
    status, words = end_of(mirror)
    if status or restored(c, vault, "frame") != FRAME:
        return f"the mirror lacks a frame from before the run, which exited with {status}: {words}"


@case(*ALONE, bug="L3313")
def snapshot_with_a_name_like_a_mirrors_is_copied_and_never_deleted(c):
    top, vault = show(c)
    must(c, "mirror", "moana", vault, "--keep", "daily=1"), put(top + "/frame", FRAME)
    names = [time.strftime("mirror-%Y%m%d-%H%M"), listed(vault)[0].rsplit("-", 1)[0] + "-0"]
    for name in names:
        must(c, "snapshot", "create", "moana@" + name)
    must(c, "mirror", "moana", vault), must(c, "mirror", "moana", vault)
    if gone := [it for it in names if it not in listed(vault) or it not in os.listdir(top + "/.snapshot")]:
        return f"the mirror or the volume lacks {gone}"


@case(*ALONE, bug="H3308", small="24M")
def mirror_goes_on_once_the_file_that_did_not_fit_is_gone(c):
    top, vault = show(c)[0], c.small + "/moana"
    put(top + "/scratch", os.urandom(30_000_000))
    assert "store is full" in command(c, "mirror", "moana", vault)[1]
    os.unlink(top + "/scratch"), put(top + "/frame", FRAME)
    status, words = command(c, "mirror", "moana", vault)
    if status or restored(c, vault, "frame") != FRAME:
        return f"the volume fits now, and the run says: {words}"
    assert len(os.listdir(top + "/.snapshot")) == 1


@case(*ALONE, bug="H3308", small="24M")
def snapshot_that_does_not_fit_fails_the_run_and_keeps_no_newer_one_out(c):
    top, vault = show(c)[0], c.small + "/moana"
    must(c, "mirror", "moana", vault), put(top + "/scratch", os.urandom(30_000_000)), must(c, "snapshot", "create", "moana@large")
    os.unlink(top + "/scratch"), put(top + "/frame", FRAME)
    status, words = command(c, "mirror", "moana", vault)
    if restored(c, vault, "frame") != FRAME:
        return f"the present state fits, and the run says: {words}"
    assert status == 1 and "@large is missing" in words and command(c, "restore", vault, "--verify")[0] == 1, words
    must(c, "snapshot", "delete", "moana@large"), must(c, "mirror", "moana", vault), must(c, "restore", vault, "--verify")


@case(*ALONE, bug="L3311")
def work_that_only_the_mirror_has_outlasts_an_adoption(c):
    (top, vault), adopted = show(c), Cluster(c.dir + "/adopted")
    must(c, "mirror", "moana", vault, "--keep", "daily=30"), must(c, "down", c.dir)
    shutil.copytree(c.dir + "/store", copy := c.dir + "/adopted/copy"), must(c, "up", c.dir)
    put(top + "/frame", FRAME), must(c, "snapshot", "create", "moana@final"), must(c, "mirror", "moana", vault)
    last = listed(vault)[-1]
    must(c, "down", c.dir), must(c, "adopt", copy, "--discard-newer")
    try:
        must(adopted, "up", adopted.dir, "--store", copy, *ALONE)
        must(adopted, "mirror", "moana", vault, "--adopted"), must(adopted, "mirror", "moana", vault, "--keep", "daily=1")
        if gone := [it for it in ("final", last) if restored(adopted, f"{vault}@{it}", "frame") != FRAME]:
            return f"the mirror has dropped {gone}"
        must(adopted, "mirror", "moana", vault, "--release", "all")
        assert len(listed(vault)) == 1
    finally:
        adopted.destroy()


@case(*ALONE, bug="L4201")
def own_old_snapshot_never_replaces_a_newer_one(c):
    """Runs that take no snapshot leave that of the first run in the volume. A second stands for a day."""
    top, vault = show(c)
    put(top + "/scene", b"old"), must(c, "mirror", "moana", vault, "--keep", "1s=1"), time.sleep(1.1)
    put(top + "/scene", b"new"), must(c, "snapshot", "create", "moana@nightly"), must(c, "mirror", "moana", vault, "--no-snapshot")
    must(c, "snapshot", "delete", "moana@nightly"), must(c, "mirror", "moana", vault, "--no-snapshot")
    if (found := restored(c, vault, "scene")) != b"new":
        return f"the mirror has only {listed(vault)}, and restores {found}"


@case(*ALONE, bug="L4205")
def scheduled_snapshots_are_copied_although_the_oldest_goes_during_the_first_copy(c):
    top, vault = show(c)
    for shot in range(600):
        os.mkdir(f"{top}/{shot}"), put(f"{top}/{shot}/frame", FRAME[shot:shot + 40_000])
    must(c, "volume", "set", "/moana", "--keep", "1s=100")
    assert wait_until(lambda: len(os.listdir(top + "/.snapshot")) >= 4, 90)
    must(c, "volume", "set", "/moana", "--keep", "none")
    oldest, *others = sorted(os.listdir(top + "/.snapshot"))
    if stop_once(mirror := begin(c, "mirror", "moana", vault), lambda: glob.glob(vault + "/data/_*/*+")):
        must(c, "snapshot", "delete", "moana@" + oldest), mirror.send_signal(signal.SIGCONT)
    status, words = end_of(mirror)
    assert status == 0, words
    if missing := set(others) - set(names := listed(vault)):
        return f"the run has succeeded, and the mirror lacks {sorted(missing)}"
    assert names[-1].startswith("mirror-") and names[:-1] == sorted(names[:-1]), names
    must(c, "mirror", "moana", vault), must(c, "restore", vault, "--verify")


@case(*ALONE, bug="P4207", fails="always")
def damaged_directory_keeps_no_other_out_of_the_mirror(c):
    """The filler makes the shard write the directories' objects, and the restart makes it read them."""
    top, vault = show(c)
    for name in "a", "bad", "z":
        os.mkdir(f"{top}/{name}"), put(f"{top}/{name}/frame", b"frame")
    must(c, "mirror", "moana", vault), put(top + "/bad/more", b"more"), os.mkdir(c.a + "/filler")
    for number in range(2500):
        with open(f"{c.a}/filler/{number:0200}", "wb") as file:
            file.write(FRAME[:3000])
    head = f"{c.dir}/store/dir/{json.loads(must(c, 'where', '/moana/bad', '--json'))['id']}+"
    for verb in "down", "up", "down":
        must(c, verb, c.dir)
    os.pwrite(os.open(head, os.O_WRONLY), b"rot!", 30), must(c, "up", c.dir)
    assert error_of(os.listdir, top + "/bad") == "EIO"
    put(top + "/z/new", b"new work")
    words = command(c, "mirror", "moana", vault)[1]
    if restored(c, vault, "z/new") != b"new work":
        return f"new work in a sound directory is in no backup: {words}"
