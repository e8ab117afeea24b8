"""A mirror goes on after a mend, an upgrade or a rollback, and an operator gives up only what was named."""
import os, shutil, subprocess, time
from harness import Cluster, case, put
from helpers.commands import command, must
from helpers.mirrors import ALONE, FRAME, blocks, hide, listed, restored, show

PROMISE = "N22"


def copy_the_store(c):
    must(c, "down", c.dir), shutil.copytree(c.dir + "/store", c.dir + "/adopted/copy"), must(c, "up", c.dir)


def adopt_the_copy(c, adopted):
    must(c, "down", c.dir), must(c, "adopt", c.dir + "/adopted/copy", "--discard-newer")
    must(adopted, "up", adopted.dir, "--store", c.dir + "/adopted/copy", *ALONE)


@case(*ALONE, bug="H4532", small="32M")
def mend_of_an_old_snapshot_stores_nothing_newer_twice(c):
    top, vault = show(c)[0], c.small + "/moana"
    put(top + "/frame", FRAME), must(c, "snapshot", "create", "moana@first")
    repair = hide(blocks(c))
    put(top + "/frame", b"again"), put(top + "/shots", shots := os.urandom(18_000_000))
    assert "@first has all but" in command(c, "mirror", "moana", vault)[1]
    repair(), put(top + "/today", b"new")
    for _ in range(2):
        status, words = command(c, "mirror", "moana", vault, "--keep", "yearly=1")
        if status:
            return f"the disk has room for all, and the run says: {words}"
    assert restored(c, vault, "today") == b"new" and restored(c, vault + "@first", "frame") == FRAME
    must(c, "snapshot", "delete", "moana@first"), must(c, "mirror", "moana", vault), must(c, "restore", vault, "--verify")
    assert len(listed(vault)) == 1 and restored(c, vault, "shots") == shots


@case(*ALONE, bug="P4533")
def snapshots_after_a_mend_have_what_only_the_mirror_has(c):
    top, vault = show(c)
    put(top + "/old", FRAME[::-1]), must(c, "snapshot", "create", "moana@first")
    repair = hide(blocks(c))
    put(top + "/old", b"again"), put(top + "/frame", FRAME)
    assert "@first has all but" in command(c, "mirror", "moana", vault)[1]
    hide(blocks(c)), repair()
    status, words = command(c, "mirror", "moana", vault)
    if status or restored(c, vault, "frame") != FRAME:
        return f"the mirror has the frame from before its block was lost, and the run says: {words}"
    assert restored(c, vault + "@first", "old") == FRAME[::-1]


@case(*ALONE, bug="W4521", small="24M")
def verify_fails_while_the_volume_does_not_fit(c):
    top, vault = show(c)[0], c.small + "/moana"
    must(c, "mirror", "moana", vault), put(top + "/scratch", os.urandom(30_000_000))
    assert "does not fit" in command(c, "mirror", "moana", vault)[1]
    status, words = command(c, "restore", vault, "--verify")
    if status == 0 or "is missing" not in words:
        return f"the run has failed, and --verify says: {words}"
    os.unlink(top + "/scratch"), must(c, "mirror", "moana", vault), must(c, "restore", vault, "--verify")


@case(*ALONE, bug="L4523")
def giving_up_a_file_keeps_the_hold_of_its_snapshot(c):
    (top, vault), adopted = show(c), Cluster(c.dir + "/adopted")
    must(c, "mirror", "moana", vault, "--keep", "yearly=1"), copy_the_store(c)
    put(top + "/scratch", FRAME[::-1]), hide(blocks(c)), put(top + "/frame", FRAME)
    must(c, "snapshot", "create", "moana@final"), put(top + "/scratch", b"x"), command(c, "mirror", "moana", vault)
    try:
        adopt_the_copy(c, adopted)
        assert "@final has all but" in command(adopted, "mirror", "moana", vault, "--adopted")[1]
        shown = must(adopted, "restore", vault, "--list")
        for name in "final", "all":
            must(adopted, "mirror", "moana", vault, "--give-up", name)
            if restored(adopted, vault + "@final", "frame") != FRAME:
                return f"`--give-up {name}` has dropped the last copy of the frame"
        assert any("lacks" in it and "stays" in it for it in shown.splitlines()), shown
        must(adopted, "mirror", "moana", vault, "--release", "final")
        assert "final" not in listed(vault)
    finally:
        adopted.destroy()


@case(*ALONE, bug="P4526")
def name_that_was_used_again_gives_up_the_snapshot_that_lacks_a_file(c):
    top, vault = show(c)
    put(top + "/frame", FRAME), must(c, "snapshot", "create", "moana@nightly"), hide(blocks(c)), put(top + "/frame", b"again")
    command(c, "mirror", "moana", vault), must(c, "snapshot", "delete", "moana@nightly"), must(c, "snapshot", "create", "moana@nightly")
    assert "@nightly has all but" in command(c, "mirror", "moana", vault)[1]
    status, words = command(c, "mirror", "moana", vault, "--give-up", "nightly")
    if status:
        return f"it has given up what the error names, and says: {words}"


@case(*ALONE, bug="L4522")
def no_mirror_is_begun_where_one_without_marks_may_have_been(c):
    """The second snapshot is called as those of release 0.3.0 are."""
    vault = show(c)[1]
    must(c, "snapshot", "create", "moana@" + time.strftime("mirror-%Y%m%d-1530")), must(c, "mirror", "moana", vault + "2")
    must(c, "snapshot", "create", "moana@mirror-1a2b3c4d-7")
    status, words = command(c, "mirror", "moana", vault)
    if status == 0 or os.path.exists(vault):
        return f"the run says: {words}"
    must(c, "mirror", "moana", vault + "2"), must(c, "mirror", "moana", vault, "--new"), must(c, "mirror", "moana", vault)


@case(*ALONE, bug="P4530")
def mirror_that_an_unmarked_snapshot_tells_of_takes_turns_with_another(c):
    vault = show(c)[1]
    must(c, "mirror", "moana", vault + "2")
    name = listed(vault + "2")[0]
    must(c, "mirror", "moana", vault), must(c, "snapshot", "delete", "moana@" + name)
    must(c, "snapshot", "create", "moana@" + name.rsplit("-", 1)[0] + "-1")
    shutil.rmtree(vault), os.rename(vault + "2", vault)
    status, words = command(c, "mirror", "moana", vault)
    if status:
        return f"the second disk is refused: {words}"


@case(*ALONE, bug="L4525")
def note_of_a_mirror_outlasts_an_adoption(c):
    vault, adopted = show(c)[1], Cluster(c.dir + "/adopted")
    must(c, "snapshot", "create", "moana@one"), copy_the_store(c), must(c, "mirror", "moana", vault, "--no-snapshot")
    shutil.rmtree(vault)
    try:
        adopt_the_copy(c, adopted)
        must(adopted, "snapshot", "delete", "moana@one"), must(adopted, "snapshot", "create", "moana@two")
        status, words = command(adopted, "mirror", "moana", vault, "--no-snapshot")
        if status == 0 or "has gone" not in words:
            return f"its disk is away, and the run says: {words}"
    finally:
        adopted.destroy()


@case(*ALONE, bug="L4528")
def mirror_that_cannot_keep_its_note_says_so(c):
    vault = show(c)[1]
    put(os.environ["STATE_DIRECTORY"], b"no directory")
    status, words = command(c, "mirror", "moana", vault)
    if status or "STATE_DIRECTORY" not in words:
        return f"the run says only: {words}"


@case(*ALONE, bug="P4531")
def copy_of_a_mirror_leaves_the_snapshot_that_the_original_has_to_mend(c):
    top, vault = show(c)
    put(top + "/frame", FRAME)
    repair = hide(blocks(c))
    assert "has all but" in command(c, "mirror", "moana", vault)[1]
    subprocess.check_call(["cp", "-a", vault, vault + "2"]), repair()
    must(c, "mirror", "moana", vault + "2"), must(c, "mirror", "moana", vault + "2")
    status, words = command(c, "mirror", "moana", vault)
    if status:
        return f"the block is back, and the original says: {words}"
    assert len(os.listdir(top + "/.snapshot")) == 2
