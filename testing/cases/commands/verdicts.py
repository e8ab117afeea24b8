"""`fsck` exits with 0 for what it has checked, with 1 for damage that it has proven, and otherwise with 3."""
import glob, json, os, signal, time
from harness import Bystander, background, case, get, put
from helpers.buckets import another_bucket
from helpers.commands import begin, command, must, start_again_on
from helpers.processes import wait_until
from helpers.stores import frame, settle_on_pages, stop, up

PROMISE = "N63"


def fsck(c, *options):
    status, words = command(c, "fsck", "--json", *options)
    return status, json.JSONDecoder().raw_decode(words)[0] if words.startswith("{") else {"problems": [], "words": words}


def blocks(c):
    return glob.glob(c.dir + "/store/data/_*/i*")


@case("--servers", "1", bug="W306", promise="N64")
def snapshot_loses_a_block_of_a_file_that_is_not_freed_yet(c):
    must(c, "volume", "create", "/show"), put(c.a + "/show/frame", frame("f")), must(c, "snapshot", "create", "show@final")
    must(c, "rm", "/show/frame"), must(c, "fsck")
    os.unlink(*blocks(c))
    status, words = command(c, "fsck")
    if status != 1 or "in snapshot final" not in words:
        return f"fsck exits with {status}: {words}"


def refuse_the_logs(c):
    os.mkdir(c.a + "/show"), put(c.a + "/show/frame", frame("f")), must(c, "move", "/show", "--to", "server-1")
    for pause in (5, 3):
        c.fill(), time.sleep(pause)


@case("--store", "{small}/store", small="96m", bug="W307")
def fsck_while_the_logs_are_refused(c):
    refuse_the_logs(c)
    status, words = command(c, "fsck")
    return words if status else None


@case("--store", "{small}/store", small="96m", bug="P302", promise="N45")
def du_while_the_logs_are_refused(c):
    refuse_the_logs(c)
    status, words = command(c, "du", "/show", "--json")
    return words if status or json.loads(words)["bytes"] != len(frame("f")) else None


@case("--servers", "1", "--mounts", "1", bug="U34")
def store_will_not_show_one_page(c):
    """The only name of a file is in that page. Another file has lost its block."""
    os.mkdir(c.a + "/shot"), put(c.a + "/notes", b"x"), os.rename(c.a + "/notes", c.a + "/shot/notes"), put(c.a + "/frame", frame("f"))
    head = f"{c.dir}/store/dir/{json.loads(must(c, 'where', '/shot', '--json'))['id']}+"
    assert wait_until(lambda: settle_on_pages(c) or os.path.exists(head), 100)
    settle_on_pages(c)
    must(c, "down", c.dir)
    os.unlink(head), os.symlink(head, head), os.unlink(*blocks(c))
    assert up(c)
    status, report = fsck(c)
    if (status, [it["fault"] for it in report["problems"]]) != (1, ["missing_block"]) or not report["unchecked"]:
        return f"fsck exits with {status}: {report}"


@case("--servers", "1", "--mounts", "1", bug="U34")
def failure_to_check_is_no_damage(c):
    put(c.a + "/frame", frame("f"))
    [block] = blocks(c)
    os.unlink(block), os.symlink(block, block)
    verdicts = [fsck(c)]
    stop(c, "server-0")
    for status, report in verdicts + [fsck(c)]:
        if status != 3 or report["problems"]:
            return f"fsck exits with {status}: {report}"


@case("--mounts", "1", bug="U9", promise="D61")
def fsck_beside_moves_and_kills(c):
    for shot in range(4):
        os.mkdir(f"{c.a}/{shot}"), put(f"{c.a}/{shot}/frame", frame("f"))

    def kill():
        for server in ("server-1", "server-0"):
            time.sleep(2), stop(c, server, how=signal.SIGKILL), time.sleep(2), up(c)

    def move():
        for turn in range(10_000):
            killer.is_alive() and c.baton("move", f"/{turn % 4}", "--to", f"server-{turn % 3}")

    killer = background(kill)
    mover = background(move)
    while mover.is_alive():
        status, report = fsck(c)
        if status not in (0, 3):
            return f"fsck of a sound file system exits with {status}: {report}"
    must(c, "fsck")


@case(bug="W1203")
def fsck_says_that_a_corrupt_copy_of_the_logs_end_is_no_damage(c):
    os.mkdir(c.a + "/shot"), must(c, "down", c.dir)
    [note] = glob.glob(c.dir + "/store/data/*/anchor.1+")
    put(note, get(note)[:-3] + b"rot")
    starting = begin(c, "up", c.dir)
    assert wait_until(lambda: c.times_logged("server-*", "anchor.1 is damaged") and "data/anchor.1" in command(c, "status")[1])
    status, words = command(c, "fsck")
    starting.kill(), starting.wait()
    if status != 1:
        return f"a corrupt object stops shard 1, and fsck exits with {status}: {words[-150:]}"


@case("--servers", "1", "--mounts", "0", bug="H1209")
def one_slow_down_ends_a_listing_and_so_fsck(c):
    """Every other listing gets the 503 that S3 asks callers to retry."""
    listings, is_busy = [], []

    def refusal(_, path):
        if is_busy and "list-type" in path:
            listings.append(path)
            return listings.count(path) % 2 == 1

    start_again_on(c, another_bucket(c, "live", {}, refusal)[0])
    os.mkdir(c.a + "/shot"), is_busy.append(True)
    status, words = command(c, "fsck")
    assert listings
    if status:
        return f"fsck exits with {status}: {words[:150]}"


@case("--servers", "1", bug="W1211")
def fsck_calls_a_busy_volume_sound_that_has_lost_a_file(c):
    """The store has an older head of /v/shot, which an operator accepts."""
    def settle():
        [put(f"{c.a}/filler-{it}", b"f" * 15_000) for it in range(8)], time.sleep(15)

    must(c, "volume", "create", "/v"), os.mkdir(c.a + "/v/shot"), put(c.a + "/v/shot/first", b"x"), settle()
    head = max(glob.glob(c.dir + "/store/dir/**/*+", recursive=True), key=lambda it: len(os.path.basename(it)))
    older = get(head)
    put(c.a + "/v/shot/second", b"y" * 100_000), settle(), must(c, "down", c.dir)
    put(head, older), must(c, "up", c.dir), must(c, "accept-older", "dir/" + os.path.basename(head)[:-1])
    Bystander(c.b + "/v/render.log"), time.sleep(1)
    if sound := [words for status, words in (command(c, "fsck") for _ in range(5)) if status == 0]:
        return f"a synced file is gone, and the volume is still charged for it. {len(sound)} of 5 runs of fsck exit with 0: {sound[0][-40:]}"
