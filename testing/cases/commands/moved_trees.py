"""Once a directory has been renamed out of their tree, `rm` and `import --replace` destroy nothing more in it."""
import json, os, signal, time
from harness import case
from helpers.commands import begin, beside, end_of, must, stop_once

PROMISE = "N44"
FRAMES = 1000


def import_frames(c, name, data):
    os.makedirs(folder := beside(c, name) + "/rescued/shots")
    for frame in range(FRAMES):
        with open(f"{folder}/{frame}", "wb") as file:
            file.write(data)
    return ["import", os.path.dirname(c.dir) + "/" + name, "/trash"]


def destroyed_after_the_rename(c, arguments, intact):
    """The command is frozen with requests that a dead server has not answered, and repeats them when it wakes."""
    must(c, "balancer", "off"), must(c, "pin", "/trash/rescued/shots", "--to", "server-1")
    process = begin(c, *arguments)
    assert stop_once(process, lambda: intact("/trash") < FRAMES), end_of(process)
    c.signal("server-1", signal.SIGKILL), process.send_signal(signal.SIGCONT), time.sleep(0.1), process.send_signal(signal.SIGSTOP)
    os.rename(c.b + "/trash/rescued", c.b + "/rescued")
    before = intact("")
    process.send_signal(signal.SIGCONT)
    status, words = end_of(process)
    if intact("") < before or before and status == 0:
        return f"{before} files were moved out of the tree, and {intact('')} are left. The exit status is {status}: {words[:100]}"


@case(bug="L304")
def directory_is_moved_while_a_frozen_import_has_unanswered_requests(c):
    must(c, *import_frames(c, "old", b"1"))
    arguments = [*import_frames(c, "new", b"22"), "--replace"]
    frames = lambda top: (f"{c.b}{top}/rescued/shots/{it}" for it in range(FRAMES))
    return destroyed_after_the_rename(c, arguments, lambda top: sum(os.stat(it).st_size == 1 for it in frames(top)))


@case("--servers", "1", bug="W1206")
def rm_of_a_whole_volume_succeeds_and_leaves_a_tree(c):
    """Directories are renamed within the volume, after `rm` has listed them and before it has entered them."""
    must(c, "volume", "create", "/v")
    source = beside(c, "source")
    for shot in range(100):
        os.mkdir(f"{source}/{shot}"), [open(f"{source}/{shot}/{it}", "w").close() for it in range(3)]
    must(c, "import", source, "baton:/v")
    left = lambda: json.loads(must(c, "du", "/v", "--json"))["files"]
    assert stop_once(process := begin(c, "rm", "--whole-volume", "--jobs", "1", "baton:/v"), lambda: left() < 300)
    for name in os.listdir(c.a + "/v"):
        if len(os.listdir(f"{c.a}/v/{name}")) == 3 and int(name) % 10 == 0:
            os.rename(f"{c.a}/v/{name}", f"{c.a}/v/{name}.old")
    process.send_signal(signal.SIGCONT)
    status, words = end_of(process)
    if status == 0 and (names := os.listdir(c.b + "/v")):
        return f"rm exits with 0 ('{words}'), and the volume still has {names}"
