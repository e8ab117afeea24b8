"""A command acts on the very object that its path leads to, or refuses."""
import json, os, signal, time
from harness import BATON, case, get, put, run
from helpers.commands import begin, beside, command, content, end_of, must, stopped_midway
from helpers.stores import mount, servers

PROMISE = "N47"
CONTAINER = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none /run; exec "$@"', "-"]


def save(path):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    put(path, b"pixels")


def left_in_trash(c):
    """Nothing, once the removal has taken the directory too."""
    status, words = command(c, "du", "/trash/rescued", "--json")
    return 0 if status else json.loads(words)["files"]


def lost(*paths):
    return next((f"{it} gives {content(it)}" for it in paths if content(it) != b"pixels"), None)


@case("--servers", "1", bug="L304")
def container_has_the_mount_of_one_volume(c):
    must(c, "volume", "create", "/moana"), must(c, "volume", "create", "/shared")
    save(c.a + "/shared/textures/bark"), save(c.a + "/moana/shared/textures/junk")
    show = mount(c, "moana", servers(c)[0] + ":/moana")
    must(c, "rm", show + "/shared/textures", prefix=CONTAINER)
    return lost(c.b + "/shared/textures/bark") or ("the named directory is still there" if os.listdir(show + "/shared") else None)


@case("--servers", "1", bug="L304")
def container_has_the_mount_of_another_file_system(c):
    assert run(BATON, "up", other := c.dir + "2", "--servers", "1", "--mounts", "0") == 0
    try:
        trial = mount(c, "trial", json.loads(get(other + "/cluster.json"))["servers"][0])
        save(c.a + "/shows/frame"), save(trial + "/shows/frame")
        statuses = [command(c, "rm", path, prefix=CONTAINER, cwd=cwd)[0] for path, cwd in [("frame", trial + "/shows"), (trial + "/shows", None)]]
        return lost(c.b + "/shows/frame") or (None if all(statuses) else "rm succeeded")
    finally:
        run(BATON, "down", other)


@case("--servers", "1", bug="L304")
def local_disk_hides_shared_files(c):
    save(c.b + "/show/cache/sim/frame"), save(c.b + "/show/old/frame")
    assert run("mount", "-t", "tmpfs", "none", disk := c.a + "/show/cache") == 0
    os.mkdir(disk + "/sim")
    for path in (disk + "/sim", disk + "/sim/frame", disk, c.a + "/show"):
        if command(c, "rm", "-f", path)[0] == 0:
            return lost(c.b + "/show/cache/sim/frame") or f"rm of {path} succeeded"
    if command(c, "du", disk)[0] == 0:
        return "du counted what the disk hides"
    must(c, "rm", c.a + "/show/old")
    os.rename(c.b + "/show", c.b + "/final")
    command(c, "rm", c.a + "/final/cache/sim")
    return lost(c.b + "/final/cache/sim/frame") if os.path.ismount(c.a + "/final/cache") else None


@case("--servers", "1", bug="L304")
def bind_mount_and_working_directory_have_old_names(c):
    save(c.b + "/show/current/cache/frame")
    assert run("mount", "--bind", c.a + "/show/current", job := beside(c, "cluster/mnt/job")) == 0
    inside = os.open(c.a + "/show/current", os.O_PATH)
    c.signal("mount-0", signal.SIGSTOP)
    assert "/show/current/cache is served" in must(c, "where", job + "/cache")
    os.rename(c.b + "/show/current", c.b + "/show/v1"), save(c.b + "/show/current/cache/frame")
    command(c, "rm", job + "/cache"), command(c, "rm", f"/proc/{os.getpid()}/fd/{inside}/cache")
    c.signal("mount-0", signal.SIGCONT)
    command(c, "rm", job + "/cache"), command(c, "rm", "cache", cwd=job)
    return lost(c.b + "/show/current/cache/frame")


@case("--servers", "1", bug="L304")
def bind_mount_is_read_only(c):
    save(c.b + "/show/cache/frame"), put((source := beside(c, "source")) + "/frame", b"other")
    assert run("mount", "--bind", "-o", "ro", c.a + "/show", job := beside(c, "cluster/mnt/job")) == 0
    must(c, "du", job + "/cache")
    command(c, "import", source, job + "/cache", "--replace")
    replaced = lost(c.b + "/show/cache/frame")
    command(c, "rm", job + "/cache")
    return replaced or lost(c.b + "/show/cache/frame")


@case("--servers", "1", "--mounts", "1", bug="L304")
def link_climbs_out_of_a_bind_mount(c):
    os.mkdir(c.a + "/show"), os.makedirs(c.a + "/0/assets"), os.mkdir(c.a + "/assets"), os.symlink("../0/assets", c.a + "/show/assets")
    assert run("mount", "--bind", c.a + "/show", job := beside(c, "cluster/mnt/job")) == 0
    assert os.path.samefile(job + "/assets", c.a + "/assets")
    if not (words := must(c, "where", job + "/assets")).startswith("/assets "):
        return words


@case("--servers", "1", bug="L304", promise="N44")
def directory_is_moved_away_while_rm_is_in_it(c):
    source = beside(c, "source")
    for shot in range(300):
        save(f"{source}/rescued/shots/{shot}/frame")
    start = lambda: (must(c, "import", source, "/trash"), begin(c, "rm", "/trash", "--jobs", "1"))[-1]
    left = lambda top: json.loads(must(c, "du", top + "/rescued", "--json"))["files"]
    removal = stopped_midway(start, lambda: left_in_trash(c), 300, 10)
    os.rename(c.b + "/trash/rescued", c.b + "/rescued")
    before = left("")
    assert before > 2
    removal.send_signal(signal.SIGCONT)
    status, words = end_of(removal)
    # Its one job may have had a removal under way.
    if left("") < before - 1 or status == 0:
        return f"{before} files were moved out of the tree, and {left('')} are left: {words}"


@case(bug="L304", promise="N44")
def directory_is_moved_while_a_frozen_rm_has_unanswered_requests(c):
    source = beside(c, "source")
    for frame in range(6000):
        save(f"{source}/rescued/shots/{frame % 3}/{frame}")

    def start():
        must(c, "import", source, "/trash"), must(c, "pin", "/trash/rescued/shots", "--to", "server-1")
        return begin(c, "rm", "/trash", "--jobs", "4")

    left = lambda top: json.loads(must(c, "du", top + "/rescued", "--json"))["files"]
    removal = stopped_midway(start, lambda: left_in_trash(c), 6000, 3000)
    c.signal("server-1", signal.SIGKILL), removal.send_signal(signal.SIGCONT), time.sleep(0.02), removal.send_signal(signal.SIGSTOP)
    os.rename(c.b + "/trash/rescued", c.b + "/rescued")
    before = left("")
    removal.send_signal(signal.SIGCONT), end_of(removal)
    if left("") < before:
        return f"{before} files were moved out of the tree, and {left('')} are left"


def removal_after_a_move(c, mount, new_name, removed):
    save(c.b + "/current/cache/frame"), os.mkdir(c.b + "/trash")
    assert run("mount", *mount, c.a + "/current/cache") == 0
    # A mount whose lease has lapsed is told of no rename.
    time.sleep(8)
    os.rename(c.b + "/current", c.b + new_name), os.mkdir(c.b + "/current")
    status, _ = command(c, "rm", c.a + removed)
    return lost(c.b + new_name + "/cache/frame") or (None if status else "rm succeeded")


@case("--servers", "1", bug="L470", promise="N44")
def local_disk_is_in_a_renamed_tree(c):
    return removal_after_a_move(c, ["-t", "tmpfs", "none"], "/v1", "/v1")


@case("--servers", "1", bug="L470", promise="N44")
def read_only_bind_mount_is_moved_into_the_tree(c):
    return removal_after_a_move(c, ["-o", "bind,ro", c.a + "/current/cache"], "/trash/v1", "/trash")


@case("--servers", "1", bug="L470")
def rm_is_repeated_after_its_lookup_has_detached_a_mount(c):
    """The first refuses. By then the path leads every program to the shared files, so the second removes them, as docs/limits.md says."""
    if symptom := removal_after_a_move(c, ["-t", "tmpfs", "none"], "/trash/v1", "/trash") or lost(c.a + "/trash/v1/cache/frame"):
        return symptom
    status, words = command(c, "rm", c.a + "/trash")
    if status or os.path.exists(c.b + "/trash"):
        return f"a second rm has ended with {status}, or left the tree: {words}"


@case("--servers", "1", bug="P841", promise="N44")
def rm_of_a_file_with_a_trailing_slash_removes_it(c):
    os.mkdir(c.a + "/shot"), os.symlink("shot", c.a + "/current"), put(c.a + "/frame", b"x")
    for path in (c.a + "/frame/", c.a + "/current/", "/frame/", "/current/"):
        if command(c, "rm", path)[0] == 0:
            return f"rm has removed {path}, which is no directory"
    must(c, "rm", c.a + "/shot/")
    assert sorted(os.listdir(c.b)) == ["current", "frame"]
