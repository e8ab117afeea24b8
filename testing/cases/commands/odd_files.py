"""Sources and old copies that an import seldom meets."""
import glob, os
from harness import case, put, run
from helpers.commands import beside, command, content, must

PROMISE = "N43"


@case("--servers", "1", "--mounts", "1", bug="W643", small="8M")
def import_of_one_file_system_leaves_out_a_file_with_another_device(c):
    """A bind mount gives the file another device than its directory has, as an overlay does."""
    put(c.small + "/frame", b"pixels"), put(frame := (source := beside(c, "source")) + "/frame", b"")
    os.mkdir(disk := source + "/disk")
    assert run("mount", "--bind", c.small + "/frame", frame) == 0 and run("mount", "--bind", c.small, disk) == 0
    status, words = command(c, "import", source, "/show", "-x")
    run("umount", frame, disk)
    if status or os.listdir(c.a + "/show") != ["frame"]:
        return f"the copy has {os.listdir(c.a + '/show')}: {words}"


@case("--servers", "1", "--mounts", "1", bug="P648", promise="N41")
def import_replaces_a_file_that_has_lost_a_block(c):
    put((source := beside(c, "source")) + "/frame", data := os.urandom(100_000))
    must(c, "import", source, "/show")
    for block in glob.glob(c.dir + "/store/data/_*/i*"):
        os.unlink(block)
    assert command(c, "import", source, "/show", "--checksum")[0] == 1
    status, words = command(c, "import", source, "/show", "--replace", "--checksum")
    if status or content(c.a + "/show/frame") != data:
        return words


@case("--servers", "1", bug="W645", promise="D5")
def write_raises_an_mtime_that_was_clamped(c):
    put(scene := (source := beside(c, "source")) + "/imported", b"old"), os.utime(scene, (0, 10**10))
    must(c, "import", source, "/show")
    put(c.a + "/show/touched", b"old"), os.utime(c.a + "/show/touched", (0, 10**10))
    for name in ("/show/imported", "/show/touched"):
        before = os.stat(c.b + name).st_mtime_ns
        put(c.a + name, b"new")
        if os.stat(c.b + name).st_mtime_ns <= before:
            return f"a write has not raised the mtime of {name}"
