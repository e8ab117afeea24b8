"""What `import`, `clone`, `restore` and `rm` report is what they have done."""
import json, os, signal, subprocess, time
from harness import BATON, case, error_of, get, put
from helpers.commands import begin, beside, command, content, end_of, must, stop_once
from helpers.mirrors import ALONE, FRAME, blocks, show
from helpers.users import ARTIST

PROMISE = "N46"
MIB = 1 << 20


def report(c, *arguments):
    ran = subprocess.run([BATON, *arguments, "--json"], env=os.environ | {"BATON_CLUSTER": c.dir}, stdin=subprocess.DEVNULL, capture_output=True, timeout=150)
    return json.loads(ran.stdout)


@case(*ALONE, bug="W3602", promise="N37")
def last_slash_of_a_path_is_passed_over(c):
    top, vault = show(c)
    os.mkdir(top + "/v001"), put(top + "/v001/cache", b"published"), put(top + "/file", b"x"), os.symlink("v001", top + "/latest")
    must(c, "snapshot", "create", "moana@monday"), must(c, "mirror", "moana", vault)
    wrong = []
    for ending in ("latest/", "latest/.", "file/"):
        for arguments in (
            *[("clone", f"{it}/{ending}", "/moana/new") for it in (top, "/moana", "moana@monday", top + "/.snapshot/monday")],
            *[("restore", vault, "/moana/new", "--only", it + ending) for it in ("", "/")],
            ("restore", f"{vault}@monday/{ending}", "/moana/new"),
            ("clone", "/moana/v001/cache", "/moana/" + ending, "--replace"),
            ("du", f"{top}/{ending}"),
            ("rm", "/moana/" + ending),
        ):
            wrong += [arguments] * (command(c, *arguments)[0] != 1)
    wrong += [it for it in [("clone", "/moana/file", "/moana/new/"), ("where", "/moana/file/")] if command(c, *it)[0] != 1]
    if wrong or sorted(os.listdir(top)) != ["file", "latest", "v001"] or not os.path.islink(top + "/latest"):
        return f"these take a file or a link for what only a directory can be: {wrong}"
    must(c, "clone", "/moana/v001/", "/moana/v002/"), must(c, "clone", "/moana/latest", "/moana/link"), must(c, "where", "/moana/latest/")
    assert get(top + "/v002/cache") == b"published" and os.readlink(top + "/link") == "v001"


def patch_between_two_steps(c, verb, source, target):
    """Each island of data is a step of its own."""
    path, last = source + "/cache", 299 * 8 * MIB

    def write(word, offsets):
        with open(path, "r+b", buffering=0) as file:
            [os.pwrite(file.fileno(), word * 2048, it) for it in offsets], os.fsync(file)
        os.utime(path, (1e9, 1e9))

    def is_midway():
        drafts = os.listdir(copy) if os.path.exists(copy) else []
        return len(blocks_of_any_size()) > before + 2 and "cache" not in drafts

    put(path, b""), write(b"older" * 4, range(0, last + 1, 8 * MIB))
    blocks_of_any_size = lambda: [it for _, _, files in os.walk(c.dir + "/store/data") for it in files]
    copy, before, running = c.a + target, len(blocks_of_any_size()), begin(c, verb, source, target)
    if not stop_once(running, is_midway):
        return None
    write(b"newer" * 4, (0, last)), running.send_signal(signal.SIGCONT)
    if end_of(running)[0] == 0:
        with open(copy + "/cache", "rb") as file:
            ends = [os.pread(file.fileno(), 5, it) for it in (0, last)]
        if ends[0] != ends[1]:
            return f"{verb} has succeeded, and its copy begins and ends with {ends}, as the file never did"


@case(*ALONE, "--write-lease", "6s", bug="W3316", promise="N38")
def source_is_patched_and_keeps_its_mtime(c):
    os.mkdir(c.a + "/v001")
    return patch_between_two_steps(c, "import", beside(c, "source"), "/imported") or patch_between_two_steps(c, "clone", c.a + "/v001", "/cloned")


@case("--servers", "1", "--mounts", "1", "--write-lease", "6s", "--store", "{dir}/metadata,data={dir}/data", bug="L3206", promise="N38")
def frame_that_has_lost_all_its_bytes_is_imported_as_empty(c):
    os.mkdir(c.a + "/shot")
    frames = [os.open(f"{c.a}/shot/{it}", os.O_WRONLY | os.O_CREAT) for it in ("frame", "linked")]
    os.link(c.a + "/shot/linked", c.a + "/shot/again"), [os.fsync(it) for it in frames], must(c, "import", c.a + "/shot", "/earlier")
    # No block can be stored from here on, so these stay in the buffer.
    os.rename(c.dir + "/data", c.dir + "/away"), [os.write(it, FRAME) for it in frames]
    c.signal("mount-0", signal.SIGKILL), [error_of(os.close, it) for it in frames], os.rename(c.dir + "/away", c.dir + "/data")
    must(c, "up", c.dir)
    assert error_of(get, c.a + "/shot/frame") == "EIO"
    if (failed := [report(c, "import", c.a + "/shot", it)["failed"] for it in ("/delivery", "/earlier")]) != [3, 3]:
        return f"of three incomplete names, {failed} have failed in a new copy and in an earlier one"


@case(*ALONE, bug="P4202", promise="N41")
def file_with_a_damaged_block_cannot_be_replaced(c):
    top, vault = show(c)
    put(top + "/frame", FRAME), must(c, "mirror", "moana", vault)
    for block in blocks(c):
        os.pwrite(os.open(block, os.O_WRONLY), b"rot!", 1000)
    status, words = command(c, "restore", vault, "baton:/moana", "--replace", "--checksum")
    return words if status or get(top + "/frame") != FRAME else None


@case(*ALONE, bug="P4206")
def missing_block_stops_a_whole_clone(c):
    top, _ = show(c)
    put(top + "/lost", FRAME), must(c, "snapshot", "create", "moana@early")
    [block] = blocks(c)
    os.makedirs(top + "/a/b/c"), put(top + "/a/b/c/frame", FRAME), must(c, "snapshot", "create", "moana@final"), os.unlink(block)
    status, words = command(c, "clone", "moana@final", "baton:/copy")
    if "1 name was not cloned" not in words or status != 1 or content(c.a + "/copy/a/b/c/frame") != FRAME:
        return words


@case("--tls", *ALONE, bug="P3806", promise="N37")
def policy_of_stripes_is_copied_where_it_must_not_be(c):
    top, _ = show(c)
    pem, policy = c.dir + "/artist.pem", lambda path: os.getxattr(path, "trusted.baton.stripes")
    must(c, "credential", "issue", c.dir, "artist", "--role", "root-squashed", "--output", pem), must(c, "stripe", "/moana", "--names", "frames")
    os.chmod(top, 0o777), os.makedirs(top + "/shot/geo"), put(top + "/shot/geo/f", FRAME)
    subprocess.check_call(["chown", "-R", f"{ARTIST}:{ARTIST}", top + "/shot"]), must(c, "snapshot", "create", "moana@final")
    status, words = command(c, "clone", "moana@final/shot", "/moana/back", "--credential", pem)
    if status or get(top + "/back/geo/f") != FRAME:
        return words
    must(c, "stripe", "/moana", "--names", "tiles")
    newer, (status, words) = policy(top + "/shot/geo"), command(c, "clone", "moana@final", "/moana")
    must(c, "clone", "moana@final", "/moana", "--replace")
    if status or {policy(top), policy(top + "/shot/geo")} != {newer}:
        return f"a clone in place reports the newer policy, or puts the older back: {words}"


@case("--tls", *ALONE, bug="W3107")
def batch_of_new_files_fails_in_a_later_stripe(c):
    """The credential may not make one file of each directory, and so none of its batch."""
    top, _ = show(c)
    source, pem = beside(c, "source"), c.dir + "/artist.pem"
    must(c, "credential", "issue", c.dir, "artist", "--role", "root-squashed", "--output", pem), must(c, "stripe", "/moana", "--names", "frames")
    for shot in range(6):
        os.makedirs(frames := f"{source}/{shot}/frames"), [put(f"{frames}/{it}", b"x") for it in range(50)]
    subprocess.check_call(["chown", "-R", f"{ARTIST}:{ARTIST}", source]), os.chmod(top, 0o777)
    [os.chown(f"{source}/{it}/frames/{it}", 0, 0) for it in range(6)]
    said = report(c, "import", source, "/moana/shots", "--credential", pem)
    if (counts := [said[it] for it in ("files", "unchanged", "failed")]) != [294, 0, 6]:
        return f"it has made 294 files, found none and failed for 6, and says {counts}"


@case(*ALONE, bug="W3107")
def removal_is_stopped_between_two_stripes(c):
    """For longer than a read lease, so that its next request comes too late."""
    top, _ = show(c)
    must(c, "stripe", "/moana", "--names", "frames"), os.mkdir(frames := beside(c, "source") + "/frames")
    [os.mknod(f"{frames}/{it}") for it in range(8000)], must(c, "import", frames, "/moana/frames")
    files, running = lambda: report(c, "volume", "list")["volumes"][0]["files"], begin(c, "rm", "/moana/frames", "--json", "--jobs", "1")
    for _ in range(3):
        before = files()
        if stop_once(running, lambda before=before: files() < before):
            time.sleep(2.5), running.send_signal(signal.SIGCONT)
    status, words = end_of(running)
    assert status == 0 and not os.listdir(top), words
    if (counted := json.loads(words[words.index("{"):])["files"]) != 8000:
        return f"it has removed 8000 files, and says {counted}"


@case(*ALONE, bug="W4422")
def name_of_the_snapshots_is_left_out_of_a_volumes_top(c):
    top, vault = show(c)
    os.makedirs(top + "/shot/.snapshot"), put(top + "/shot/.snapshot/work", b"x"), must(c, "mirror", "moana", vault), must(c, "volume", "create", "/other")
    for arguments in (("clone", "/moana/shot", "/other"), ("restore", vault, "/other", "--only", "shot"), ("import", top + "/shot", "/other")):
        if command(c, *arguments)[0] != 1:
            return f"{arguments[0]} succeeds without somebody's directory"
        must(c, *arguments, "--exclude", ".snapshot")
    os.mkdir((filer := beside(c, "filer")) + "/.snapshot")
    assert report(c, "import", filer, "/other")["snapshots_left_out"]


@case(*ALONE, bug="W4423")
def failure_of_a_lone_file_names_a_path_that_does_not_exist(c):
    top, _ = show(c)
    put(top + "/scene", b"one"), put(c.a + "/other", b"another")
    if (paths := [it["path"] for it in report(c, "clone", "/moana/scene", "/other")["failures"]]) != ["/moana/scene"]:
        return f"it names {paths}"


@case(*ALONE, bug="P4424", promise="none")
def show_is_copied_to_where_it_can_never_be_backed_up(c):
    top, vault = show(c)
    put((source := beside(c, "source")) + "/scene", b"x"), must(c, "mirror", "moana", vault)
    for arguments in (("import", source), ("restore", vault)):
        if "baton volume create" not in must(c, *arguments, "/" + arguments[0]) or not report(c, *arguments, "/" + arguments[0])["warnings"]:
            return f"{arguments[0]} does not say that its copy is in no volume"
        assert "volume" not in must(c, *arguments, f"/moana/{arguments[0]}")
