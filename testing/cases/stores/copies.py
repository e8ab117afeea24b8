"""Copies of a store, adopted or not, beside their original."""
import glob, os, signal, socket, time
from harness import BATON, WITHOUT_KEEPERS, case, get, put, run
from helpers.buckets import Bucket, bucket
from helpers.constants import SHORT_LEASE
from helpers.gateways import APART, start_process, what_is_wrong_with
from helpers.stores import SPLIT, address, adopt, back_up, copy, frame, mount, serve, servers, shown, start, stop, stop_servers, up, within

PROMISE = "N71"


def copy_for_a_drill(c):
    """As docs/recovery.md says: both stores are copied while no server runs, and the copies are adopted."""
    assert c.baton("down", c.dir) == 0
    for half in ("metadata", "data"):
        assert run("cp", "-a", f"{c.small}/{half}", f"{c.small}/drill-{half}") == 0
    drill = f"{c.small}/drill-metadata,data={c.small}/drill-data"
    return drill if c.baton("adopt", drill, "--discard-newer") == 0 else None


@case(*APART, "--gateways", "1", "--tls", small="1G", bug="L5")
def gateway_of_a_restore_drill(c):
    if not (drill := copy_for_a_drill(c)):
        return
    assert c.baton("up", c.dir) == 0
    with socket.socket() as free:
        free.bind(("127.0.0.1", 0))
        address = "%s:%d" % free.getsockname()
    gateway = start_process(c, "drill-gateway", BATON, "gateway", drill, "--listen", address, "--tls=on")
    time.sleep(5)
    # A running mount would hear of a new gateway within half a minute.
    assert c.baton("up", c.dir, "--mounts", "3") == 0
    frames = [os.urandom(100_000) for _ in range(24)]
    for n, data in enumerate(frames):
        put(f"{c.dir}/mnt/2/{n}", data)
    gateway.kill()
    if lost := sum(bool(what_is_wrong_with(f"{c.b}/{n}", frame)) for n, frame in enumerate(frames)):
        return f"{lost} of {len(frames)} files that were synced on the live file system went into the drill's store, and are gone with it"


def drill_url(c):
    """recovery.md: "For a drill, copy the data store too, and give both copies to baton adopt"."""
    back_up(c, "meta", "data")
    adopt(url := f"{c.dir}/meta-copy,data={c.dir}/data-copy")
    return url


@case(*SHORT_LEASE, *SPLIT, "--tls", "--gateways", "1", bug="L5")
def gateway_of_a_drill(c):
    url = drill_url(c)
    start(c, "drill-gateway", "gateway", url, "--name", "drill", "--listen", address(), "--tls=on")
    time.sleep(4)
    node = mount(c, "node", ",".join(servers(c)), "--credential", c.dir + "/credentials/mounts.pem")
    for n in range(20):
        put(f"{node}/{n}", frame("n"))
    stop(c, "drill-gateway")
    if lost := sum(within(20, get, f"{c.b}/{n}") != frame("n") for n in range(20)):
        return f"{lost} of 20 files that production synced during a drill have their blocks only in the drill's store"


@case(*SHORT_LEASE, *SPLIT, bug="L5")
def mount_of_a_drill(c):
    put(c.a + "/frame", frame("p"))
    url, at = drill_url(c), address()
    for _ in range(2):  # Production has been restarted since the copy was made.
        stop_servers(c)
        assert up(c)
    start(c, "drill", "server", url, "--name", "drill", "--listen", at, "--keyless")
    time.sleep(8)
    if drill := mount(c, "drill", at):
        for n in range(12):  # A mount asks some server for news every 20 s or so.
            within(5, put, f"{drill}/test-{n}", frame("d"))
            time.sleep(5)
        within(10, os.unlink, drill + "/frame")
    if (left := within(20, get, c.b + "/frame")) != frame("p"):
        return f"a file was removed in the drill, and in production it now gives {shown(left)}"


@case(*SHORT_LEASE, *SPLIT, bug="L5")
def servers_of_a_drill(c):
    """The drill's only server is started twice, so that its terms pass those of production."""
    url, at = drill_url(c), address()
    for _ in range(2):
        start(c, "drill", "server", url, "--name", "drill", "--listen", at)
        time.sleep(8)
        stop(c, "drill")
    time.sleep(5)
    later = mount(c, "later", ",".join(servers(c)))
    outcomes = [within(30, put, c.a + "/old", b"x"), within(30, put, later + "/new", b"x") if later else "no mount"]
    if any(outcomes):
        return f"after a drill had ended, an fsync in production gave {outcomes[0] or 0} on an old mount, and {outcomes[1] or 0} on a new one"


@case(*SHORT_LEASE, bug="L5")
def one_server_left_on_the_old_store(c):
    """The store is moved while all is stopped, and one server is started with the old URL."""
    os.mkdir(c.a + "/shot")
    assert c.baton("move", "/shot", "--to", "server-2") == 0
    assert c.baton("down", c.dir) == 0
    copy(c.dir + "/store", new := c.dir + "/new")
    adopt(new)
    seeds = servers(c)

    def serve(urls):
        for n, url in enumerate(urls):
            start(c, f"server-{n}", "server", url, "--name", f"server-{n}", "--listen", seeds[n], "--keyless")
        time.sleep(8)

    serve([new, new, c.dir + "/store"])
    if (node := mount(c, "node", seeds[0])) and within(30, put, node + "/shot/notes", b"synced") is None:
        stop(c, "server-2", how=signal.SIGKILL)
        if (left := within(30, get, mount(c, "later", seeds[0]) + "/shot/notes")) != b"synced":
            return f"after the crash of one server, a synced file gives {shown(left)}"


@case(*SHORT_LEASE, *SPLIT, bug="L5", promise="N69")
def adopt_of_the_original_with_a_drills_blocks(c):
    """The operator of a drill forgets to change the URL's first half: just after the copy, and again once production has gone on."""
    put(c.a + "/frame", frame("p"))
    assert c.baton("down", c.dir) == 0
    for name in ("fresh", "stale"):
        copy(c.dir + "/data", f"{c.dir}/{name}")
    url = lambda data: f"{c.dir}/meta,data={c.dir}/{data}"
    assert adopt(url("fresh")), "that is how a data store is moved"
    if not (adopt(url("data")) and up(c)):
        return "production's metadata can never be used with its own data store again"
    put(c.a + "/newer", frame("n"))
    assert c.baton("down", c.dir) == 0
    copy(c.dir + "/data", c.dir + "/backup")
    assert up(c)
    put(c.a + "/newest", frame("n"))
    time.sleep(2)
    assert c.baton("down", c.dir) == 0
    if any(adopt(url(it)) for it in ("stale", "backup")) or not up(c):
        return "production has been given an older copy of its data store, which lacks the blocks of a synced file"
    assert [get(f"{c.b}/{it}") for it in ("frame", "newer", "newest")] == [frame("p"), frame("n"), frame("n")]
    assert c.baton("down", c.dir) == 0
    os.unlink(glob.glob(c.dir + "/backup/data/*/owner+")[0])
    assert adopt(url("backup")), "that is how to make do with it"


@case(*SHORT_LEASE, *SPLIT, bug="L5")
def half_a_copy_after_a_change_of_disks(c):
    """Both halves have moved to new disks under their old paths. Later, one server finds a copy of the data store there."""
    assert c.baton("down", c.dir) == 0
    for half in ("meta", "data"):
        os.rename(f"{c.dir}/{half}", f"{c.dir}/old-{half}")
        copy(f"{c.dir}/old-{half}", f"{c.dir}/{half}")
    assert up(c)
    back_up(c, "data")
    stop_servers(c)
    if at := serve(c, f"{c.dir}/meta,data={c.dir}/data-copy"):
        put(mount(c, "node", at) + "/frame", frame("p"))
        stop(c, "mount-node", "server-0")
        assert up(c)
        return f"a server has served it, and a file that was synced there gives {shown(within(20, get, c.b + '/frame'))}"


@case("--servers", "1", "--mounts", "0", bug="L5", promise="N69")
def adopt_that_is_killed_at_each_of_its_writes(c):
    """The metadata is restored from a copy, and the data store is a bucket."""
    data, apply = bucket(c), Bucket.apply
    assert run(BATON, "format", "--without-keepers", url := f"{data.replace('//b', '//b/meta')},data={data}", "--read-lease", "1s") == 0
    put(mount(c, "node", serve(c, url, "s3")) + "/frame", frame("p"))
    stop(c, "mount-node")
    stop(c, "s3")
    backup = {key.replace("/meta/", "/copy/"): body for key, body in Bucket.objects.items() if "/meta/" in key}
    Bucket.objects.update(backup)
    restored, status, allowed = url.replace("/meta?", "/copy?"), 1, 0
    while status:
        left = [allowed := allowed + 1]

        def kill_after_a_write(_, method, *rest):
            answer = apply(method, *rest)
            left[0] -= method != "GET"
            if not left[0]:
                adopting.kill()
            return answer

        Bucket.apply = kill_after_a_write
        status = (adopting := start(c, "adopt", "adopt", restored, "--discard-newer")).wait()
        Bucket.apply = apply
        if status > 0 or serve(c, url, "s3"):
            return f"after {allowed} writes of adopt, " + ("it cannot be run again" if status > 0 else "the original is still served")
    if (left := within(30, get, mount(c, "later", serve(c, restored, "s3")) + "/frame")) != frame("p"):
        return f"a file gives {shown(left)}"


@case(*SHORT_LEASE, bug="L5", promise="N70")
def adopt_of_a_stopped_original(c):
    """The servers are stopped for a drill's copy, and `adopt` is run where the URL leads to the original."""
    fd = os.open(c.a + "/frame", os.O_WRONLY | os.O_CREAT)
    os.fsync(fd)
    stop_servers(c)
    if adopt(c.dir + "/store"):
        serve(c, c.dir + "/store", at=servers(c)[0])
        if outcome := within(15, lambda: os.write(fd, b"x") and os.fsync(fd)):
            return f"adopt exited with 0, and on a mount of the original an fsync gives {outcome}"
    else:
        assert run(BATON, "adopt", c.dir + "/store", "--discard-newer", "--in-place") == 0, "that is how a backup in its place is adopted"


@case(*WITHOUT_KEEPERS, *SHORT_LEASE, *SPLIT, bug="L5", promise="N68")
def restore_on_top_of_a_log_that_has_not_been_trimmed(c):
    """A log of objects is then whole, as that of a stopped original is. A replicated one may be of two times."""
    put(c.a + "/f", b"backed up")
    back_up(c, "meta")
    assert c.baton("down", c.dir) == 0
    copy(c.dir + "/meta-copy", c.dir + "/meta")
    if not adopt(f"{c.dir}/meta,data={c.dir}/data"):
        return "adopt took restored metadata for the original"
    assert up(c)
    if (left := within(20, get, c.b + "/f")) != b"backed up":
        return f"a file of the backup gives {shown(left)}"
