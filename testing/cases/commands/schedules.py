"""A schedule of snapshots means what was typed, and its snapshots never change."""
import json, os, re, time
from harness import case, get, put
from helpers.commands import command, must
from helpers.processes import wait_until

PROMISE = "N18"
ALONE = ("--servers", "1", "--mounts", "1")


def first_snapshot(c, keep):
    must(c, "volume", "create", "/v"), put(c.a + "/v/f", b"morning"), must(c, "volume", "set", "/v", "--keep", keep)
    assert wait_until(lambda: os.listdir(c.a + "/v/.snapshot"))
    return os.listdir(c.a + "/v/.snapshot")[0]


@case(*ALONE, bug="W1204", promise="N7")
def deleted_snapshot_comes_back_with_other_contents(c):
    name = first_snapshot(c, "weekly=2")
    put(c.a + "/v/f", b"evening")
    status, words = command(c, "snapshot", "delete", "v@" + name)
    time.sleep(3)
    if name in os.listdir(c.a + "/v/.snapshot") and (status == 0 or get(f"{c.a}/v/.snapshot/{name}/f") != b"morning"):
        return f"'{words}' Three seconds later it is there, and its file says {get(f'{c.a}/v/.snapshot/{name}/f')}"
    assert status == 0, words


@case(*ALONE, bug="P1107", promise="N61")
def schedule_takes_months_for_minutes(c):
    if command(c, "volume", "create", "/w", "--keep", "1m=12")[0] == 0:
        return "--keep 1m=12 keeps twelve minutes, where months may be meant"
    assert re.fullmatch(r"monthly-\d{4}-\d\d-01T000000Z", first_snapshot(c, "monthly=12"))


@case(*ALONE, bug="P1108", promise="none")
def json_gives_a_snapshots_name_as_numbers(c):
    must(c, "volume", "create", "/show"), must(c, "snapshot", "create", "show@final")
    for report in (["top"], ["volume", "list"], ["status"]):
        newest = lambda: json.loads(must(c, *report, "--json"))["volumes"][0]["snapshots"]["newest"]
        assert wait_until(newest)
        if (name := newest()["name"]) != "final":
            return f"{report} calls the snapshot `final` {name}"
