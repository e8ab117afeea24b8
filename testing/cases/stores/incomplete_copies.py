"""Copies of the metadata that lack something. `adopt` must refuse them and change nothing, or lose nothing.

The cases without keepers take single records out of a log of objects.
"""
import glob, os, shutil, signal, subprocess
from harness import BATON, WITHOUT_KEEPERS, case, get, put, run
from helpers.stores import ALONE, SPLIT, adopt, copy, frame, mount, records, said, serve, settle_on_pages, stop, up, within

PROMISE = "N69"
FILES = {f"frame-{n}": frame(chr(65 + n), 100_000) for n in range(20)}


def fill(path):
    for name, data in FILES.items():
        put(f"{path}/{name}", data)


def lost_from(path):
    return [name for name, data in FILES.items() if within(30, get, f"{path}/{name}") != data]


def adopt_without(c, *lacks):
    """Each lack is a list of patterns. Afterwards the original must still have all files."""
    for patterns in lacks:
        copy(c.dir + "/meta", backup := c.dir + "/backup")
        for pattern in patterns:
            assert (paths := glob.glob(f"{backup}/{pattern}")), pattern
            subprocess.check_call(["rm", "-r", *paths])
        has_adopted, words = said(c, "adopt", f"{backup},data={c.dir}/data", "--discard-newer")
        if has_adopted:
            return f"adopt took a copy that lacks {patterns}"
        assert "is incomplete" in words, words
        shutil.rmtree(backup)
    assert up(c) and not lost_from(c.a)


@case(*WITHOUT_KEEPERS, *ALONE, *SPLIT, bug="L441")
def copy_that_lacks_some_of_its_log(c):
    fill(c.a)
    assert c.baton("down", c.dir) == 0
    record = next(os.path.relpath(it, c.dir + "/meta") for it in records(c.dir + "/meta") if b"frame-10" in get(it))
    return adopt_without(c, [record], [record, "end"], ["log"], ["log", "end"], ["shard"], ["log", "end", "shard"])


def records_from(c, word):
    log = records(c.dir + "/meta")
    return [os.path.relpath(it, c.dir + "/meta") for it in log[next(n for n, it in enumerate(log) if word in get(it)):]]


@case(*WITHOUT_KEEPERS, *ALONE, *SPLIT, bug="L441")
def copy_that_lacks_its_last_records_and_the_note_of_its_end(c):
    fill(c.a)
    assert c.baton("down", c.dir) == 0
    return adopt_without(c, [*records_from(c, b"frame-10"), "end"])


@case(*WITHOUT_KEEPERS, *ALONE, *SPLIT, bug="L441")
def copy_that_lacks_its_checkpoint_or_its_pages(c):
    fill(c.a)
    first = records(c.dir + "/meta")[1]
    while os.path.exists(first):
        settle_on_pages(c)
    assert c.baton("down", c.dir) == 0
    return adopt_without(c, ["snap"], ["dir"], ["log", "end"])


@case(*WITHOUT_KEEPERS, *ALONE, *SPLIT, bug="L441")
def copy_whose_last_record_is_only_in_the_note_of_its_end(c):
    os.mkdir(c.a + "/the-last-change")
    stop(c, "server-0", "mount-0", how=signal.SIGKILL)
    log = records(c.dir + "/meta")
    # A later change would have replaced the note, and the copy is then refused.
    is_carried = b"the-last-change" in get(c.dir + "/meta/end/0+")
    for record in log[next(n for n, it in enumerate(log) if b"the-last-change" in get(it)):]:
        os.unlink(record)
    has_adopted, words = said(c, "adopt", f"{c.dir}/meta,data={c.dir}/data", "--discard-newer", "--in-place")
    assert has_adopted or not is_carried, words
    if has_adopted and not (up(c) and os.path.isdir(c.a + "/the-last-change")):
        return "adopt dropped a confirmed mkdir"


@case(*ALONE, *SPLIT, bug="L441")
def copy_that_lacks_some_of_a_replicated_log(c):
    fill(c.a)
    while not glob.glob(c.dir + "/meta/snap/0/*+"):
        settle_on_pages(c)
    for n in range(2):
        put(f"{c.a}/in-a-run-{n}", frame("r", 15_000))
    assert c.baton("down", c.dir) == 0
    return adopt_without(c, ["index"], ["run"], ["index", "run"], ["shard"], ["snap"], ["dir"])


@case("--servers", "1", "--mounts", "0", bug="L440")
def pool_that_was_copied_by_cppool(c):
    """That drops the locators of the log's objects."""
    ceph, url = c.dir + "/ceph", lambda pool: f"rados://{pool},data={c.dir}/blocks"
    os.environ |= {"CEPH_CONF": ceph + "/ceph.conf", "CEPH_OSD_BYTES": str(1 << 30)}
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    with subprocess.Popen(["scripts/ceph-local", "guard", ceph], stdin=subprocess.PIPE, **quiet):
        subprocess.check_call(["scripts/ceph-local", "up", ceph], **quiet)
        for pool in ("meta", "copied", "imported"):
            subprocess.check_call(["scripts/ceph-local", "pool", ceph, pool], **quiet)
        assert run(BATON, "format", "--without-keepers", url("meta"), "--read-lease", "1s") == 0
        os.makedirs(c.dir + "/mnt", exist_ok=True)
        fill(mount(c, "node", serve(c, url("meta"), "first")))
        stop(c, "mount-node"), stop(c, "first")
        assert run("rados", "cppool", "meta", "copied") == 0
        has_adopted, words = said(c, "adopt", url("copied"), "--discard-newer")
        if has_adopted:
            return "adopt took a pool whose log cannot be read"
        assert "is incomplete" in words, words
        assert run("rados", "-p", "meta", "export", dump := c.dir + "/dump") == 0 and run("rados", "-p", "imported", "import", dump) == 0
        assert adopt(url("imported")), "that is what the refusal advises"
        assert not lost_from(mount(c, "later", serve(c, url("imported"), "first")))
        stop(c, "mount-later"), stop(c, "first")
