"""Heads, anchors, checkpoints and logs that are old, missing or damaged."""
import glob, os, random, shutil, signal, subprocess, time
from harness import BATON, WITHOUT_KEEPERS, background, case, child, error_of, get, put, run
from helpers.buckets import Bucket, bucket
from helpers.constants import SHORT_LEASE
from helpers.links import await_broken_links
from helpers.stores import (
    ALONE, SPLIT, WRITE_BACK, address, adopt, copy, end_of_log, frame, index_of, mount, records, said, serve, servers, settle_on_pages, shown, start,
    stop, up, within,
)

PROMISE = "D58"
CEPH_LOCAL = os.path.abspath("scripts/ceph-local")


@case("--servers", "1", bug="K46", twin=True)
def calls_wait_for_ever_on_a_damaged_log(c):
    put(c.a + "/f", b"x")
    c.signal("server-0", signal.SIGKILL), await_broken_links(c, "server-0")
    path = index_of(c.dir + "/store") or records(c.dir + "/store")[-2]
    put(path, bytes(len(get(path))))
    background(c.baton, "up", c.dir)
    (caller := background(error_of, os.mkdir, c.a + "/shot")).join(30)
    assert b"damaged" in get(c.dir + "/log/server-0.log"), "the server met no damage"
    if caller.is_alive():
        return "the shard's log is damaged, its server has said so, and a mkdir had not ended after 30 s"


@case("--servers", "2", bug="K46")
def calls_wait_on_a_damaged_claim_whose_server_is_down(c):
    put(c.a + "/f", b"x")
    for server in ("server-0", "server-1"):
        c.signal(server, signal.SIGSTOP)
    # Whichever of them the claim names is the one to die.
    claim = get(c.dir + "/store/shard/0+")
    dead, alive = ("server-0", "server-1") if b"server-0" in claim else ("server-1", "server-0")
    assert dead.encode() in claim, "the claim names no server"
    c.signal(dead, signal.SIGKILL), await_broken_links(c, dead)
    time.sleep(1)
    put(c.dir + "/store/shard/0+", bytes(len(claim)))
    c.signal(alive, signal.SIGCONT)
    (caller := background(error_of, os.mkdir, c.a + "/shot")).join(20)
    if caller.is_alive():
        return "the shard's claim is damaged, the server that it named is dead, and a mkdir had not ended after 20 s"


@case(bug="K46")
def calls_wait_on_a_damaged_claim_after_every_server_was_restarted(c):
    put(c.a + "/f", b"x")
    os.write(fd := os.open(c.a + "/f", os.O_WRONLY), b"y")
    servers, path, errors = [f"server-{number}" for number in range(3)], c.dir + "/store/shard/0+", []
    for which in (signal.SIGSTOP, signal.SIGKILL):
        for server in servers:
            c.signal(server, which)
    while any(map(c.is_running, servers)):
        time.sleep(0.05)
    await_broken_links(c, *servers)
    claim = get(path)
    put(path, bytes(len(claim)))
    background(c.baton, "up", c.dir)
    background(lambda: errors.append(error_of(os.mkdir, c.a + "/shot"))).join(30)
    if errors != ["EIO"]:
        return f"the shard's claim is damaged, every server has been restarted, and after 30 s a mkdir had given {errors}"
    put(path + ".repaired", claim), os.rename(path + ".repaired", path)
    deadline = time.time() + 30
    while error_of(put, c.b + "/repaired", b"x") or error_of(os.fsync, fd):
        if time.time() > deadline:
            return "calls still failed 30 s after the claim was put back"
        time.sleep(0.2)
    if os.path.exists(c.b + "/shot") or get(c.b + "/f") != b"y":
        return "after the repair, a mkdir that had failed was made, or a write was lost"


def on_rados(c, play):
    """Replaces the harness's cluster by one on a private Ceph, which has its default limits."""
    ceph, url = os.path.dirname(c.dir) + "/ceph", "rados://pool"
    assert c.baton("down", c.dir) == 0
    os.unlink(c.dir + "/cluster.json")
    os.environ["CEPH_CONF"] = ceph + "/ceph.conf"
    try:
        for step in (["up", ceph, "1", address().split(":")[1]], ["pool", ceph, "pool"]):
            subprocess.check_call([CEPH_LOCAL, *step], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        return play(f"{url}?conf={ceph}/ceph.conf")
    finally:
        c.baton("down", c.dir, seconds=20)
        run(CEPH_LOCAL, "down", ceph)


def rados(*arguments):
    return subprocess.run(["rados", "-p", "pool", *arguments], capture_output=True, text=True, timeout=30).stdout.split()


def dirty(directory):
    """20 MiB of changes to metadata, which is less than makes a shard hurry."""
    for n in range(350):
        os.close(os.open(path := f"{directory}/{n}", os.O_WRONLY | os.O_CREAT))
        os.setxattr(path, "user.a", b"x" * 60_000)


def log_after_fsyncs(c, count):
    """About how many records the log of shard 0 then has. It should be trimmed after every thousand."""
    fd = os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT)
    for _ in range(count):
        os.pwrite(fd, b"x", 0)
        os.fsync(fd)
    os.close(fd)
    time.sleep(2)
    return 64 * sum(name.startswith("log/0/") for name in rados("ls"))


@case(*WITHOUT_KEEPERS, "--servers", "1", "--mounts", "0", bug="H6", promise="B10")
def checkpoint_that_rados_refuses(c):
    """Eight busy directories move to one server at the same time. The objects of a log show whether it is trimmed."""
    def play(url):
        assert c.baton("up", c.dir, "--store", url, "--servers", "9", *WITHOUT_KEEPERS) == 0 and c.baton("balancer", "off") == 0
        shots = range(1, 9)
        for n in shots:
            os.mkdir(f"{c.a}/{n}")
        for _ in range(3):
            for n in shots:
                c.baton("move", f"/{n}", "--to", f"server-{n}")
            time.sleep(11)
            for thread in [background(dirty, f"{(c.a, c.b)[n % 2]}/{n}") for n in shots]:
                thread.join()
            for thread in [background(c.baton, "move", f"/{n}", "--to", "server-0") for n in shots]:
                thread.join()
            if b"too long" in get(c.dir + "/log/server-0.log"):
                break
        time.sleep(WRITE_BACK)
        if (before := log_after_fsyncs(c, 4000)) > 3000:
            stop(c, "server-0", how=signal.SIGKILL)
            return f"the log is no longer trimmed: it has about {before} records, and {log_after_fsyncs(c, 2000)} under the next server"

    return on_rados(c, play)


@case("--servers", "1", "--mounts", "0", bug="H6", promise="B10")
def checkpoint_from_a_slow_store(c):
    """The store is well, but sends 1.5 MB/s on each connection, so that the checkpoint takes 14 s."""
    url, at = bucket(c), address()
    assert run(BATON, "format", "--without-keepers", url) == 0
    start(c, "s3", *(server := ("server", url, "--name", "s3", "--listen", at)))
    time.sleep(2)
    node, deadline = mount(c, "node", at), time.time() + 60
    fd = os.open(node + "/log", os.O_WRONLY | os.O_CREAT)
    while time.time() < deadline and sum(len(body) for key, body in Bucket.objects.copy().items() if "/snap/" in key) < 18e6:
        dirty(node)
    time.sleep(0.5)
    stop(c, "s3", how=signal.SIGKILL)
    Bucket.bytes_per_second = 1_500_000
    start(c, "s3", *server)
    if outcome := within(80, lambda: os.write(fd, b"x") and os.fsync(fd)):
        return f"80 s after a restart of the server, an fsync has given {outcome}"


@case(*SHORT_LEASE, *SPLIT, bug="L18", promise="B16", twin=True)
def takeover_while_the_data_store_is_away(c):
    """The store comes back from an outage without the end of a log, and its data half comes back later."""
    time.sleep(2)
    lose_the_rest = end_of_log(c.dir + "/meta")
    put(c.a + "/frame", frame("p"))
    time.sleep(3)
    for half in ("meta", "data"):
        os.rename(f"{c.dir}/{half}", f"{c.dir}/{half}-away")
    stop(c, "server-0", how=signal.SIGKILL)
    lose_the_rest(c.dir + "/meta-away")
    os.rename(c.dir + "/meta-away", c.dir + "/meta")
    time.sleep(5)
    os.rename(c.dir + "/data-away", c.dir + "/data")
    time.sleep(5)
    if within(10, get, c.b + "/frame") == "ENOENT":
        return f"a file that was synced 3 s before the outage is gone, and fsck exits with {c.baton('fsck', '--store', f'{c.dir}/meta,data={c.dir}/data')}"


@case(*SHORT_LEASE, bug="L19")
def older_head_of_the_root(c):
    """The root is written once, as on most file systems, and its head from the time of the format is put back."""
    older = get(head := c.dir + "/store/dir/i+")
    os.mkdir(c.a + "/shows")
    put(c.a + "/shows/frame", frame("p"))
    settle_on_pages(c)
    assert c.baton("down", c.dir) == 0
    put(head, older)
    if up(c) and within(10, get, c.b + "/shows/frame") == "ENOENT":
        return f"an older head of the root is believed, and it lists {os.listdir(c.b)}"


@case(*SHORT_LEASE, bug="W18", promise="D61")
def fsck_after_a_cached_head_is_lost(c):
    os.mkdir(c.a + "/shows")
    put(c.a + "/shows/frame", frame("p"))
    settle_on_pages(c)
    os.unlink(c.dir + "/store/dir/i05+")
    if c.baton("fsck", "--deep") == 0:
        assert c.baton("down", c.dir) == 0 and up(c)
        if (left := within(10, get, c.b + "/shows/frame")) != frame("p"):
            return f"fsck --deep found all sound, and after a restart a synced file gives {shown(left)}"


@case(*SHORT_LEASE, bug="W18", promise="D61")
def fsck_after_a_cached_head_is_lost_beside_an_unwritten_one(c):
    os.mkdir(c.a + "/shows")
    put(c.a + "/shows/frame", frame("p"))
    settle_on_pages(c)
    os.mkdir(c.a + "/unwritten")
    assert c.baton("fsck") == 0
    os.unlink(c.dir + "/store/dir/i05+")
    if c.baton("fsck") == 0:
        return "fsck found all sound"


@case(*SHORT_LEASE, "--servers", "1", "--mounts", "1", bug="W18", promise="D61")
def fsck_after_a_cached_head_has_gone_back(c):
    older = {path: get(path) for path in [c.dir + "/store/dir/i+"]}
    put(c.a + "/frame", frame("p"))
    while any(get(path) == body for path, body in older.items()):
        time.sleep(0.2)
    assert c.baton("fsck") == 0
    for path, body in older.items():
        put(path, body)
    if c.baton("fsck") == 0:
        return "fsck found all sound"


@case(*SHORT_LEASE, bug="L19")
def older_head_with_nothing_beside_it(c):
    """Below level 16 the store has an object with each head's count, which is lost too."""
    os.mkdir(c.a + "/shot")
    put(c.a + "/shot/one", b"x")
    time.sleep(WRITE_BACK)
    put(c.a + "/shot/two", b"x")
    settle_on_pages(c)
    older = get(head := c.dir + "/store/dir/i05+")
    put(c.a + "/shot/three", frame("p"))
    settle_on_pages(c)
    assert c.baton("down", c.dir) == 0
    put(head, older), run("rm", "-f", c.dir + "/store/anchor/i05+")
    assert up(c)
    if (left := within(10, get, c.b + "/shot/three")) != "EIO":
        return f"an older head is believed, and a synced file gives {shown(left)}"
    assert c.baton("accept-older", "/shot") == 2 and c.baton("accept-older", "dir/i09") == 1
    assert c.baton("accept-older", "dir/i05") == 0 and c.baton("down", c.dir) == 0 and up(c)
    assert sorted(os.listdir(c.b + "/shot")) == ["one", "two"]


@case(*SHORT_LEASE, *SPLIT, "--servers", "1", bug="L19", promise="B16", twin=True)
def log_that_loses_what_its_anchor_has_yet_to_cover(c):
    """Putting the anchor back stands for a crash of every server before its next write."""
    time.sleep(2)
    anchor = get(path := glob.glob(c.dir + "/data/data/*/anchor.0+")[0])
    lose_the_rest = end_of_log(c.dir + "/meta")
    put(c.a + "/frame", frame("p"))
    stop(c, "server-0", "mount-0", "mount-1", how=signal.SIGKILL)
    put(path, anchor)
    lose_the_rest(c.dir + "/meta")
    if up(c, 15) and within(10, get, c.b + "/frame") == "ENOENT":
        return "a file that was synced just before every server died is gone with the end of the log"


@case(*SHORT_LEASE, *SPLIT, bug="H60", promise="D75")
def successor_that_alone_has_lost_the_data_store(c):
    """It waits for the anchor, which the third server could read."""
    put(c.a + "/before", b"x")
    stop(c, "server-1")
    assert serve(c, f"{c.dir}/meta,data={c.dir}/data", "server-1", servers(c)[1], prefix=["unshare", "-m"])
    assert run("nsenter", "-m", "-t", str(c.pid("server-1")), "mount", "-t", "tmpfs", "none", c.dir + "/data") == 0
    stop(c, "server-0", how=signal.SIGKILL)
    if outcome := within(30, put, c.a + "/after", b"x"):
        return f"a server died, and although another has all of the store, an fsync gave {outcome}"


@case(*SHORT_LEASE, *SPLIT, bug="H60", promise="D77")
def status_while_a_takeover_waits_for_the_data_store(c):
    os.rename(c.dir + "/data", c.dir + "/data-away")
    stop(c, "server-0", how=signal.SIGKILL)
    for _ in range(60):
        status = subprocess.run([BATON, "status", "--cluster", c.dir], capture_output=True, text=True, timeout=60).stdout
        if line := next((it for it in status.splitlines() if "waited" in it), None):
            return None if "data store" in line and "metadata store" not in line else f"only the data store is away, and status says: {line}"
        time.sleep(0.5)
    return "status does not say why a shard is not served"


@case(*WITHOUT_KEEPERS, "--servers", "2", "--mounts", "1", bug="W107", promise="D61")
def fsck_of_a_shard_that_cannot_start(c):
    """`store_that_lacks_a_run` does the same to a replicated log."""
    os.mkdir(c.a + "/shot")
    assert c.baton("move", "/shot", "--to", "server-1") == 0
    put(c.a + "/shot/frame", b"x")
    assert c.baton("down", c.dir) == 0
    os.unlink(lost := records(c.dir + "/store", 1)[1])
    put(c.dir + "/store/dir/unused+", b"junk")
    assert serve(c, c.dir + "/store", at=servers(c)[0])
    start(c, "server-1", "server", c.dir + "/store", "--name", "server-1", "--listen", servers(c)[1])
    while (key := os.path.basename(lost)[:-1]) not in said(c, "status")[1]:
        time.sleep(0.1)
    is_sound, report = said(c, "fsck", seconds=200)
    if is_sound or key not in report or "dir/unused" not in report:
        return f"a log record is lost and another object is junk, and fsck says {report!r}"


@case(*WITHOUT_KEEPERS, *ALONE, bug="W107", promise="D61")
def fsck_after_the_metadata_has_moved_out_of_the_store(c):
    """The old pages are left among the blocks. What becomes of them matters to nobody. Its server is started by hand, and alone."""
    assert c.baton("down", c.dir) == 0
    copy(store := c.dir + "/store", c.dir + "/meta"), shutil.rmtree(c.dir + "/meta/data")
    assert adopt(url := f"{c.dir}/meta,data={store}") and serve(c, url, at=servers(c)[0])
    put(store + "/dir/i+", b"junk")
    assert said(c, "fsck", "--store", url)[0]
    is_sound, report = said(c, "fsck")
    if not is_sound or "--store" not in report:
        return f"fsck has gone by the metadata that is no longer in use, and says {report!r}"


@case("--servers", "1", "--mounts", "1", "--store", "{small}/meta,data={small}/data", small="1G", bug="W107", promise="D61")
def fsck_beside_renames_above_hard_links(c):
    def wander(name, at):
        while True:
            os.rename(at, at := f"{c.a}/{(to := random.randrange(1500)) % 20}/{to}/{name}")

    for number in range(1500):
        os.makedirs(f"{c.a}/{number % 20}/{number}")
    os.mkdir(c.a + "/library")
    shots = [f"shot-{number}" for number in range(8)]
    for name in shots:
        os.mkdir(f"{c.a}/{name}"), put(f"{c.a}/library/{name}", b"x"), os.link(f"{c.a}/library/{name}", f"{c.a}/{name}/texture")
    for name in shots:
        child(wander, name, f"{c.a}/{name}")
    deadline = time.time() + 8
    while time.time() < deadline:
        is_sound, report = said(c, "fsck")
        if not is_sound:
            return f"in a sound file system, fsck says {report!r}"


@case(bug="H95")
def damaged_pulse_of_a_dead_server(c):
    """The last server is a minority, so it must see that neither of the others shows a sign of life."""
    os.mkdir(c.a + "/shot")
    assert c.baton("move", "/shot", "--to", "server-1") == 0
    c.signal("server-0", signal.SIGSTOP)
    stop(c, "server-1", "server-2", how=signal.SIGKILL)
    os.makedirs(c.dir + "/store/pulse", exist_ok=True), put(c.dir + "/store/pulse/1+", b"junk" * 10)
    c.signal("server-0", signal.SIGCONT)
    if outcome := within(30, put, c.a + "/shot/frame", b"x"):
        return f"the last server takes no shard, and an fsync gives {outcome}"
