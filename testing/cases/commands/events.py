"""`baton events`, `baton limit`, and the users in `baton top`."""
import glob, json, os, shutil, signal, subprocess, time
from harness import BATON, background, case, get, put
from helpers.commands import beside, command, must
from helpers.processes import wait_until
from helpers.users import ARTIST, Turns, as_user, shared_folder
from mounts.replacements import replace

PROMISE = "N105"
ONE = ("--servers", "1", "--mounts", "1")


def report(c, *arguments):
    return json.loads(subprocess.check_output([BATON, *arguments, "--json"], env=os.environ | {"BATON_CLUSTER": c.dir}, timeout=100))


def events(c, path, *flags):
    return [(it["event"], it["path"], it["uid"], it["client"]) for it in report(c, "events", path, *flags)["events"]]


def refused(c, words, *arguments):
    status, said = command(c, *arguments)
    assert status != 0 and words in said, f"{arguments}: {status}, {said}"


@case(bug="R1940")
def admin_finds_who_removed_a_tree(c):
    must(c, "volume", "create", "/v")
    for path in ("/v/seq", "/v/seq/shot", "/v/seq/shot/a", "/v/old"):
        shared_folder(c.a + path, 0o777)
    put(c.a + "/v/seq/shot/a/f", b"x"), put(c.a + "/v/old/g", b"x")
    must(c, "move", "/v/seq/shot", "--to", "server-1"), must(c, "volume", "set", "/v", "--events", "30d")
    as_user(ARTIST, c.b + "/v/seq", lambda: shutil.rmtree("shot"))()
    os.rename(c.a + "/v/seq", c.a + "/v/renamed")
    put((local := beside(c, "local")) + "/h", b"x"), must(c, "rm", "/v/old"), must(c, "import", local, "/v/new")
    removed = [("remove", "/v/seq/shot" + it, ARTIST, "mount-1") for it in ("/a/f", "/a", "")]
    assert events(c, "/v/seq/shot", "--since", "2h", "--only", "remove") == removed
    assert events(c, c.a + "/v/seq/shot") == [*removed, ("rename", "/v/renamed", 0, "mount-0")]
    tool = os.uname().nodename + ":baton"
    assert events(c, "/v/old", "--only", "remove") == [("remove", it, 0, tool) for it in ("/v/old/g", "/v/old")]
    assert events(c, "/v/new", "--only", "finish") == [("write", "/v/new/h", 0, tool)]
    assert events(c, "/v", "--since", "2100-01-01") == []
    assert report(c, "volume", "list")["volumes"][0]["events_kept_s"] == 30 * 86400


def follow_through_faults(c):
    must(c, "volume", "create", "/v", "--events", "1d")
    for name, server in (("in", 1), ("tmp", 2)):
        os.mkdir(f"{c.a}/v/{name}"), must(c, "move", "/v/" + name, "--to", f"server-{server}")
    shown, cursor, made = beside(c, "pipeline") + "/shown", os.path.dirname(c.dir) + "/pipeline/cursor", []
    lines = lambda: [json.loads(it) for it in get(shown).split(b"\n")[:-1]]

    def follow(*start):
        return subprocess.Popen([BATON, "events", "/v/in", "--follow", "--json", "--only", "finish", *start],
                                env=os.environ | {"BATON_CLUSTER": c.dir}, stdout=open(shown, "ab"))

    def render(count):
        for _ in range(count):
            made.append(final := f"/v/in/{len(made)}")
            if len(made) % 2:
                put(c.a + final, b"frame")
            else:
                put(c.b + "/v/tmp/t", b"frame")
                # The end of its writing is told of by the name that it has then.
                assert wait_until(lambda: sum(it[0] == "write" for it in events(c, "/v/tmp")) == len(made) // 2)
                os.rename(c.b + "/v/tmp/t", c.b + final)

    pipeline = follow("--resume", cursor)
    try:
        assert wait_until(lambda: os.path.exists(cursor))
        render(4), must(c, "move", "/v/in", "--to", "server-0"), render(4)
        assert wait_until(lambda: len(lines()) >= 8, 60)
        pipeline.kill(), pipeline.wait(), render(2)
        pipeline = follow("--after", lines()[-1]["cursor"])
        c.signal("server-0", signal.SIGKILL), render(4)
        wait_until(lambda: len(lines()) >= len(made), 60)
    finally:
        pipeline.kill(), pipeline.wait()
    if (paths := sorted(it["path"] for it in lines())) != sorted(made):
        return f"the pipeline was shown {paths}"
    report(c, "events", "/v/in", "--resume", cursor)
    assert events(c, "/v/in", "--resume", cursor) == []


@case(bug="R1940")
def pipeline_misses_no_frame_across_a_move_a_takeover_and_its_own_death(c):
    return follow_through_faults(c)


@case(*ONE, bug="R1940")
def frame_is_not_finished_by_a_replacement_of_its_mount(c):
    must(c, "volume", "create", "/v", "--events", "1d"), shared_folder(c.a + "/v/d", 0o777)
    turns = Turns()

    def render():
        fd = os.open("frame", os.O_WRONLY | os.O_CREAT)
        os.write(fd, b"half"), os.fsync(fd), turns.let_root_act(), os.close(fd)

    def replace_the_mount():
        replace(c)
        assert [it[0] for it in events(c, "/v/d/frame")] == ["create"]

    rendering = as_user(ARTIST, c.a + "/v/d", render)
    turns.meanwhile(replace_the_mount), rendering()
    assert wait_until(lambda: len(events(c, "/v/d/frame")) > 1)
    assert [it[::2] for it in events(c, "/v/d/frame")] == [("create", ARTIST), ("write", ARTIST)]


@case(*ONE, bug="R1940")
def events_expire_and_are_checked_and_swept(c):
    must(c, "volume", "create", "/v", "--events", "1d")
    before, stored = report(c, "events", "/v")["cursor"], lambda: sorted(glob.glob(c.dir + "/**/events/0/*", recursive=True))
    local = beside(c, "local")
    for number in range(4200):
        put(f"{local}/{number}", b"")
    must(c, "import", local, "/v/a")
    assert wait_until(lambda: len(stored()) == 2)
    assert len(events(c, "/v/a", "--after", before)) == 8401
    first = stored()[0]
    whole = get(first)
    must(c, "gc"), must(c, "down", c.dir), put(first, whole[:-1]), must(c, "up", c.dir)
    refused(c, os.path.basename(first)[:-1], "fsck"), refused(c, "the store has lost", "events", "/v")
    put(first, whole), must(c, "volume", "set", "/v", "--events", "1s")
    assert wait_until(lambda: not stored() and command(c, "events", "/v", "--after", before)[0] != 0)
    refused(c, "have expired", "events", "/v", "--after", before)
    os.makedirs(os.path.dirname(first), exist_ok=True), put(first, whole), must(c, "gc")
    assert wait_until(lambda: not stored()), "the sweep has left a spent segment"
    must(c, "volume", "set", "/v", "--events", "none"), refused(c, "not being recorded", "events", "/v")


@case(*ONE, "--tls", bug="R1940")
def events_keep_to_credentials_and_refuse_bad_input(c):
    for volume in ("/ours", "/theirs"):
        must(c, "volume", "create", volume, "--events", "1d"), os.mkdir(c.a + volume + "/secret")
    store, key = c.dir + "/store", c.dir + "/pipeline.pem"
    must(c, "credential", "issue", store, "pipeline", "--role", "read-only", "--volumes", "ours", "--output", key)
    assert wait_until(lambda: command(c, "events", "/ours", "--credential", key)[0] == 0)
    assert [it[1] for it in events(c, "/ours", "--credential", key)] == ["/ours/secret"]
    refused(c, "/theirs", "events", "/theirs", "--credential", key)
    refused(c, "admin", "volume", "set", "/ours", "--events", "none", "--credential", key)
    refused(c, "", "limit", "mount-0", "--requests", "1", "--credential", key)
    assert report(c, "limit") == {"limits": []}
    cursor = report(c, "events", "/theirs")["cursor"]
    refused(c, "another volume", "events", "/ours", "--after", cursor)
    refused(c, "no cursor", "events", "/theirs", "--after", cursor[:-2])
    refused(c, "no cursor", "events", "/ours", "--resume", key)
    refused(c, "in no volume", "events", "baton:/"), refused(c, "such as", "events", "/ours", "--since", "2027-13-01")
    refused(c, "months", "volume", "set", "/ours", "--events", "1m"), refused(c, "no client", "limit", "nobody", "--requests", "5")


@case("--servers", "2", "--write-lease", "6s", bug="R1941", promise="N106")
def limited_flood_keeps_its_lease_through_a_takeover(c):
    shared_folder(c.a + "/d", 0o777)
    log, stop = os.open(c.a + "/d/log", os.O_WRONLY | os.O_CREAT), os.path.dirname(c.dir) + "/stop"
    flag = os.open(stop, os.O_RDONLY | os.O_CREAT)

    def flood():
        while not os.fstat(flag).st_size:
            os.mkdir("x"), os.rmdir("x")

    def is_slowed():
        requests = lambda: sum(it["requests"] for it in report(c, "clients")["clients"] if it["name"] == "mount-0")
        began, before = time.time(), requests()
        time.sleep(1)
        # Renewals and flushes come on top.
        return 0 < requests() - before < 10 * (time.time() - began) + 20

    flooding = as_user(ARTIST, c.a + "/d", flood)
    try:
        assert wait_until(lambda: [(it["uid"], it["busiest_client"]) for it in report(c, "top")["busiest_users"][:1]] == [(ARTIST, "mount-0")])
        must(c, "limit", "mount-0", "--requests", "5"), os.write(log, b"one ")
        assert wait_until(is_slowed) and get(c.b + "/d/log") == b"one "
        c.signal("server-0", signal.SIGKILL), os.write(log, b"two"), os.fsync(log)
        assert wait_until(is_slowed) and get(c.b + "/d/log") == b"one two"
        assert {it["name"]: it["limit"] for it in report(c, "clients")["clients"]} == {"mount-0": 5, "mount-1": None}
        must(c, "limit", "mount-0", "--requests", "none")
        assert report(c, "limit") == {"limits": []}
    finally:
        put(stop, b"x")
    background(flooding).join(60)
