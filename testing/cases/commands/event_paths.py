"""The paths by which `baton events` shows what has happened."""
import os, shutil
from harness import case, put
from commands.events import ONE, events, report
from helpers.commands import beside, command, must
from helpers.processes import wait_until

PROMISE = "N105"


def shown(c, path, *flags):
    return [it[:2] for it in events(c, path, *flags)]


@case(*ONE, bug="W3305")
def events_of_a_path_stay_when_a_link_takes_its_name(c):
    must(c, "volume", "create", "/v", "--events", "1d")
    for shot, target in (("old", "new"), ("archived", "/nowhere"), ("flat", None), ("new", None)):
        os.makedirs(f"{c.a}/v/{shot}/frames"), shutil.rmtree(f"{c.a}/v/{shot}")
        target and os.symlink(target, f"{c.a}/v/{shot}")
    os.mkdir(c.a + "/v/new"), put(c.a + "/v/flat", b""), os.symlink("v", c.a + "/current")
    whole = lambda shot: [f"/v/{shot}/frames", f"/v/{shot}"]
    for top in ("", c.a):
        for path, removed in (("/v/old", whole("old")), ("/v/archived", whole("archived")), ("/v/archived/frames", whole("archived")), ("/v/flat/frames", whole("flat")),
                              ("/v/old/", whole("old") + whole("new")), ("/v/old/frames", whole("old") + whole("new")), ("/current/new", whole("new"))):
            if (paths := [it[1] for it in shown(c, top + path, "--only", "remove")]) != removed:
                return f"the removals of {top + path} are shown as {paths}"
    assert shown(c, "/v/old", "--only", "create")[-1] == ("create", "/v/old")
    assert "add a slash" in command(c, "events", "/v/old")[1]


@case(*ONE, bug="W3306")
def write_through_a_hard_link_is_shown_under_each_of_its_paths(c):
    must(c, "volume", "create", "/v", "--events", "1d")
    os.mkdir(c.a + "/v/work"), os.mkdir(c.a + "/v/out"), put(c.a + "/v/work/frame", b"good")
    assert wait_until(lambda: shown(c, "/v", "--only", "write"))
    os.link(c.a + "/v/work/frame", c.a + "/v/out/frame")
    linked = report(c, "events", "/v")["cursor"]
    put(c.a + "/v/out/frame", b"bad")
    assert wait_until(lambda: shown(c, "/v", "--only", "write", "--after", linked))
    for path in ("/v/out", "/v/out/frame", "/v/work"):
        for start in ((), ("--after", linked)):
            name = path.removesuffix("/frame") + "/frame"
            if (last := shown(c, path, *start)[-2:]) != [("truncate", name), ("write", name)]:
                return f"the events of {path} end with {last}"


@case(bug="W4481")
def frame_that_is_replaced_before_its_close_is_known_has_its_write(c):
    must(c, "volume", "create", "/v", "--events", "1d")
    frame = os.open(c.a + "/v/frame", os.O_WRONLY | os.O_CREAT)
    os.write(frame, b"first"), os.fsync(frame), os.symlink("other", c.b + "/v/next"), os.rename(c.b + "/v/next", c.b + "/v/frame"), os.close(frame)
    writes = lambda: [(it["path"], it.get("removed")) for it in report(c, "events", "/v/frame", "--only", "write")["events"]]
    if not wait_until(writes, 30) or writes() != [("/v/frame", True)]:
        return f"its writes are shown as {writes()}"
    assert shown(c, "/v/frame", "--only", "finish") == [("rename", "/v/frame")]


@case(*ONE, bug="P4483")
def finish_shows_an_imported_file_by_its_real_name_alone(c):
    must(c, "volume", "create", "/v", "--events", "1d")
    put((local := beside(c, "local")) + "/plate", b"x" * (1 << 20)), must(c, "import", local, "/v/in")
    if (paths := {it[1] for it in shown(c, "/v/in", "--only", "finish")}) != {"/v/in/plate"}:
        return f"a pipeline is shown {paths}"
    assert shown(c, "/v/in", "--only", "remove, Create ") == shown(c, "/v/in", "--only", "remove,create") != []
