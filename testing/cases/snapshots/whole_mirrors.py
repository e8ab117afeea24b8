"""A run of `baton mirror` succeeds only if the mirror has all that it should, and nothing drops a last copy."""
import os, shutil, signal, time
from harness import Cluster, case, put
from helpers.commands import begin, command, end_of, must, stop_once
from helpers.mirrors import ALONE, FRAME, blocks, listed, restored, show

PROMISE = "N22"


def hide(paths):
    """Returns what brings them back."""
    for it in paths:
        os.rename(it, it + "away")
    return lambda: [os.rename(it + "away", it) for it in paths]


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
        must(adopted, "mirror", "moana", vault, "--give-up", "all")
        assert len(listed(vault)) == 1
    finally:
        adopted.destroy()
