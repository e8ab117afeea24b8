"""However an import is interrupted, repeated or raced, each name has a whole file, and nobody's work is lost."""
import glob, json, os, shutil, signal, struct, time
from harness import case, get, put, run
from helpers.commands import begin, beside, command, content, end_of, must, stop_once, stopped_midway

PROMISE = "N41"
SHORT_LEASE = ("--servers", "1", "--write-lease", "6s")
MIB = 1 << 20


def large(path, offset=0):
    with open(path, "wb") as file:
        file.seek(offset), file.write(os.urandom(MIB) * 300)


def stopped_in_a_large_file(c, source, *options):
    """An import of which the store has a few blocks."""
    blocks = lambda: sum(len(files) for _, _, files in os.walk(c.dir + "/store/data"))
    before, running = blocks(), begin(c, "import", source, "/show", *options)
    assert stop_once(running, lambda: blocks() > before + 10), "it has ended too soon"
    return running


def kill(process):
    process.kill(), process.wait()


def difference(source, copy):
    return f"the copy differs from its source, and has {os.listdir(copy)}" if run("diff", "-r", source, copy) else None


@case("--servers", "1", bug="L305", promise="N40")
def replacement_meets_a_quota(c):
    source = beside(c, "source")
    must(c, "volume", "create", "/show")
    fill = lambda word: [put(f"{source}/{n}", word * 1000) for n in range(100)]
    fill(b"old"), put(source + "/shot", b"a file at first"), must(c, "import", source, "/show")
    fill(b"new"), os.unlink(source + "/shot"), os.mkdir(source + "/shot")
    must(c, "volume", "set", "/show", "--quota", "100KB")
    command(c, "import", source, "/show", "--replace")
    if gone := [n for n in range(100) if content(f"{c.b}/show/{n}") not in (b"old" * 1000, b"new" * 1000)]:
        return f"{len(gone)} of 100 files are neither old nor new"
    must(c, "volume", "set", "/show", "--quota", "none"), must(c, "import", source, "/show", "--replace")
    return difference(source, c.b + "/show")


@case(*SHORT_LEASE, bug="L305", promise="N40")
def replacement_is_killed_and_its_source_shrinks(c):
    large((source := beside(c, "source")) + "/scene")
    os.mkdir(c.a + "/show"), put(c.a + "/show/scene", b"old")
    kill(stopped_in_a_large_file(c, source, "--replace"))
    if content(c.b + "/show/scene") != b"old":
        return "the name has neither its old file nor its new one"
    put(source + "/scene", b"new"), must(c, "import", source, "/show", "--replace")
    return difference(source, c.b + "/show")


@case("--servers", "1", bug="L306")
def file_is_saved_while_its_namesake_is_imported(c):
    large((source := beside(c, "source")) + "/scene")
    running = stopped_in_a_large_file(c, source)
    put(c.a + "/saved", b"an artist's work"), os.rename(c.a + "/saved", c.a + "/show/scene")
    running.send_signal(signal.SIGCONT)
    status, words = end_of(running)
    if status == 0 or get(c.b + "/show/scene") != b"an artist's work" or os.listdir(c.b + "/show") != ["scene"]:
        return f"the import ended with {status}, and left {os.listdir(c.b + '/show')}: {words}"


@case(*SHORT_LEASE, bug="L306", promise="N39")
def leftover_is_written_to_where_its_source_has_a_hole(c):
    large((source := beside(c, "source")) + "/scene", offset=MIB)
    kill(stopped_in_a_large_file(c, source))
    [leftover] = os.listdir(c.a + "/show")
    with open(f"{c.a}/show/{leftover}", "r+b", buffering=0) as file:
        file.write(b"other bytes"), os.fsync(file)
    must(c, "import", source, "/show")
    return difference(source, c.b + "/show")


@case(*SHORT_LEASE, bug="L306", promise="N40")
def suspended_import_wakes_after_another_has_succeeded(c):
    large((source := beside(c, "source")) + "/scene")
    first = stopped_in_a_large_file(c, source)
    must(c, "import", source, "/show")
    put(c.a + "/show/scene", b"edited")
    first.send_signal(signal.SIGCONT)
    status, words = end_of(first)
    if status == 0 or get(c.b + "/show/scene") != b"edited":
        return f"the first ended with {status}, and the edit reads {get(c.b + '/show/scene')[:10]}: {words}"


@case("--servers", "1", bug="L306", promise="N40")
def two_imports_write_into_one_file(c):
    large((source := beside(c, "source")) + "/scene")
    first, second = stopped_in_a_large_file(c, source, "--json"), begin(c, "import", source, "/show", "--json")
    first.send_signal(signal.SIGCONT)
    reports = [json.loads(words[words.index("{"):]) for _, words in (end_of(first), end_of(second))]
    if sum(it["files"] for it in reports) != 1:
        return f"each has finished the file: {reports}"
    return difference(source, c.b + "/show")


@case("--servers", "1", bug="L306")
def new_hard_links_take_a_file_from_under_its_writer(c):
    os.mkdir((source := beside(c, "source")) + "/shot"), put(source + "/shot/scene", b"filer")
    must(c, "import", source, "/show")
    os.link(source + "/shot/scene", source + "/scene")
    with open(c.a + "/show/shot/scene", "r+b", buffering=0) as file:
        must(c, "import", source, "/show")
        file.write(b"saved"), os.fsync(file)
    if (got := [get(c.b + "/show/shot/scene"), get(c.b + "/show/scene")]) != [b"saved"] * 2:
        return f"after a synced write, the file's names read {got}"


@case("--servers", "1", bug="W444", promise="N37")
def source_has_parted_two_names(c):
    put((source := beside(c, "source")) + "/v1", b"approved"), os.link(source + "/v1", source + "/v2")
    must(c, "import", source, "/show")
    os.unlink(source + "/v2"), shutil.copy2(source + "/v1", source + "/v2")
    status, _ = command(c, "import", source, "/show")
    must(c, "import", source, "/show", "--replace")
    if status == 0 or os.path.samefile(c.b + "/show/v1", c.b + "/show/v2"):
        return "two files are one in the copy, and the import succeeded"


@case("--servers", "1", bug="P447", promise="N37")
def source_has_more_attributes_than_a_create_can(c):
    os.makedirs(c.a + "/source/shot"), put(c.a + "/source/frame", b"pixels")
    for name in ("shot", "frame"):
        for n in range(1030):
            os.setxattr(f"{c.a}/source/{name}", f"user.{n}", b"")
    status, words = command(c, "import", c.a + "/source", "/show")
    if status or [len(os.listxattr(f"{c.b}/show/{it}")) for it in ("shot", "frame")] != [1030] * 2:
        return words


@case("--servers", "1", bug="L475", promise="N44")
def directory_is_moved_away_while_its_files_are_replaced(c):
    os.mkdir((source := beside(c, "source")) + "/current")
    fill = lambda word: [put(f"{source}/current/{n}", word) for n in range(800)]
    old = lambda top: sum(get(f"{c.b}{top}/{n}") == b"old" for n in range(800))

    def start():
        fill(b"old"), must(c, "import", source, "/show", "--replace"), fill(b"newer")
        return begin(c, "import", source, "/show", "--replace", "--jobs", "1")

    running = stopped_midway(start, lambda: old("/show/current"), 800, 10)
    os.rename(c.b + "/show/current", c.b + "/archive")
    assert (before := old("/archive")) > 2
    running.send_signal(signal.SIGCONT)
    status, _ = end_of(running)
    # Its one job may have had a rename under way.
    if old("/archive") < before - 1 or status == 0:
        return f"{before} old files were moved out of the tree, {old('/archive')} are left, and the import ended with {status}"


@case("--servers", "1", bug="W471", promise="N37")
def two_imports_meet_different_names_of_a_file(c):
    source = beside(c, "source")
    os.mkdir(source + "/a"), os.mkdir(source + "/b"), os.mkdir(c.a + "/show")
    for n in range(500):
        put(f"{source}/a/{n}", os.urandom(20000)), os.link(f"{source}/a/{n}", f"{source}/b/{n}")
    for running in [begin(c, "import", source, "/show", "--exclude", it) for it in "ab"]:
        end_of(running)
    status, _ = command(c, "import", source, "/show")
    if (split := sum(os.stat(f"{c.b}/show/a/{n}").st_nlink != 2 for n in range(500))) or status:
        return f"{split} hard links are separate files, and a further import ended with {status}"
    return difference(source, c.b + "/show")


def kill_among_many_files(c, source):
    running = begin(c, "import", source, "/show")
    while running.poll() is None and len(glob.glob(c.b + "/show/*")) < 200:
        time.sleep(0.01)
    kill(running)


@case(*SHORT_LEASE, bug="P472", promise="N39")
def import_is_killed_before_a_rename_and_its_source_changes(c):
    source = beside(c, "source")
    fill = lambda size: [put(f"{source}/{n}", os.urandom(size)) for n in range(900)]
    fill(20000), os.mkdir(c.a + "/show")
    kill_among_many_files(c, source)
    fill(20001), must(c, "import", source, "/show", "--replace")
    return difference(source, c.b + "/show")


def replacement_under_a_quota(c, files, size):
    source = beside(c, "source")
    fill = lambda: [put(f"{source}/{n}", os.urandom(size)) for n in range(files)]
    must(c, "volume", "create", "/show", "--quota", "100MiB")
    fill(), must(c, "import", source, "/show"), fill()
    return source, command(c, "import", source, "/show", "--replace")


@case("--servers", "1", bug="P476")
def replacements_fit_a_quota_only_in_turn(c):
    source, (status, words) = replacement_under_a_quota(c, 20, 4 * MIB)
    return words if status else difference(source, c.b + "/show")


@case("--servers", "1", bug="P476")
def replacement_that_cannot_fit_keeps_the_volume_full(c):
    _, (status, words) = replacement_under_a_quota(c, 1, 80 * MIB)
    if status == 0 or os.listdir(c.b + "/show") != ["0"]:
        return f"the import ended with {status}, and left {os.listdir(c.b + '/show')}: {words}"


@case(*SHORT_LEASE, bug="P473", promise="N39")
def verified_files_of_a_killed_import_stay_doubtful(c):
    source = beside(c, "source")
    for n in range(900):
        put(f"{source}/{n}", os.urandom(20000))
    kill_among_many_files(c, source)
    time.sleep(9)
    must(c, "import", source, "/show", "--checksum")
    if doubtful := begin(c, "losses", c.a).communicate()[0].count("\ndoubtful"):
        return f"{doubtful} verified files are doubtful"


@case("--servers", "1", bug="L840")
def import_strips_the_attributes_of_a_directory_that_was_there(c):
    source, names = beside(c, "source"), ("", "approved", "closed", "owned")
    for name in names[1:]:
        os.mkdir(f"{source}/{name}")
    must(c, "import", source, "/show")
    os.setxattr(c.a + "/show", "user.client", b"x"), os.setxattr(c.a + "/show/approved", "user.approved", b"yes")
    os.chmod(c.a + "/show/closed", 0o700), os.chown(c.a + "/show/owned", 1000, 1000)
    state = lambda: [((it := os.stat(f"{c.b}/show/{name}")).st_mode, it.st_uid, os.listxattr(f"{c.b}/show/{name}")) for name in names]
    before, _ = state(), put(source + "/closed/frame", b"new")
    status, words = command(c, "import", source, "/show")
    if state() != before or not status or not all(name in words for name in names):
        return f"the directories went from {before} to {state()}, and it ended with {status}: {words}"
    assert get(c.b + "/show/closed/frame") == b"new"
    must(c, "import", source, "/show", "--replace")
    assert state() == [(os.stat(f"{source}/{name}").st_mode, 0, []) for name in names]


@case("--servers", "1", bug="L840")
def import_into_a_new_volume_is_refused_for_its_mode(c):
    source = beside(c, "source")
    os.chown(source, 1000, 1000), os.chmod(source, 0o2770), os.mkdir(source + "/shot"), must(c, "volume", "create", "/show")
    for name in ("first", "second"):
        put(f"{source}/shot/{name}", b"x")
        status, words = command(c, "import", source, "/show")
        if status:
            return words
    assert all(os.stat(c.b + "/show")[it] == os.stat(source)[it] for it in (0, 4, 5, 8))


@case("--servers", "1", bug="S1205", promise="N37")
def second_import_gives_back_an_acl_that_was_taken_away(c):
    """There is no --replace. User 5001 is a vendor, whose rights an admin has ended in the copy."""
    entries = [(1, 7, -1), (2, 5, 5001), (4, 5, -1), (16, 5, -1), (32, 0, -1)]
    access, source = "system.posix_acl_access", beside(c, "source")
    os.mkdir(source + "/plates"), os.setxattr(source + "/plates", access, struct.pack("I", 2) + b"".join(struct.pack("HHi", *it) for it in entries))
    must(c, "import", source, "baton:/show"), os.removexattr(c.a + "/show/plates", access)
    status, words = command(c, "import", source, "baton:/show")
    if access in os.listxattr(c.b + "/show/plates"):
        return f"the vendor may read the directory again, and import exits with {status}: {words}"


@case("--servers", "1", "--mounts", "1", bug="P1210", promise="N43")
def exclude_with_a_slash_leaves_out_files_too(c):
    """To rsync, `cache/` means only directories of that name, and no link to one."""
    source = beside(c, "source")
    os.makedirs(source + "/a/cache"), os.mkdir(source + "/b"), put(source + "/b/cache", b"a scene"), os.symlink("a", source + "/cache")
    must(c, "import", source, "baton:/show", "--exclude", "cache/")
    if (found := [it for it in ("a/cache", "b/cache", "cache") if os.path.lexists(f"{c.a}/show/{it}")]) != ["b/cache", "cache"]:
        return f"of a directory, a file and a link, {found} are imported"


@case("--servers", "1", "--mounts", "1", small="8M", bug="P903", promise="N37")
def import_changes_a_time_in_silence(c):
    os.mkdir(source := c.small + "/source"), put(source + "/f", b"x"), os.utime(source + "/f", (0, 10_000_000_000))
    if "2262" not in (words := must(c, "import", source, "baton:/show")):
        return f"a time in 2286 has become one in 2262, and import says only: {words}"
