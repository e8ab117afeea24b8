"""A command writes only where it was told to, and never reads what it writes."""
import os, time
from harness import case, put, run
from helpers.commands import begin, beside, command, content, end_of, must

PROMISE = "N1"


@case("--servers", "1", bug="H567")
def source_of_an_import_has_a_mount_of_its_target(c):
    os.mkdir(c.a + "/show"), put((source := beside(c, "source")) + "/frame", b"pixels"), os.mkdir(inner := source + "/film")
    assert run("mount", "--bind", c.a, inner) == 0
    try:
        running = begin(c, "import", source, "/show")
        while running.poll() is None:
            if os.path.exists(c.b + "/show" + "/film/show" * 3):
                running.kill(), running.wait()
                return "the import copies its own copy"
            time.sleep(0.1)
    finally:
        run("umount", "-l", inner)
    status, words = end_of(running)
    assert status == 1 and "part of the copy" in words and content(c.b + "/show/frame") == b"pixels", words


@case("--servers", "1", bug="L730")
def import_replaces_files_of_its_own_source(c):
    os.makedirs(c.a + "/show/delivery/delivery")
    put(c.a + "/show/delivery/frame", b"outer"), put(c.a + "/show/delivery/delivery/frame", b"the inner one")
    status, words = command(c, "import", c.a + "/show/delivery", "/show", "--replace")
    if (now := content(c.b + "/show/delivery/frame")) != b"outer" or status == 0:
        return f"a file of the source has {now}: {words}"


@case("--servers", "1", "--mounts", "0", bug="L731")
def fsck_overwrites_a_neighbour_of_its_bookmark(c):
    put((bookmark := beside(c, "notes") + "/check") + ".new", b"notes")
    must(c, "fsck", "--resume", "check", cwd=os.path.dirname(bookmark))
    if (now := content(bookmark + ".new")) != b"notes":
        return f"check.new gives {now}"
