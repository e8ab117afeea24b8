"""Stores that have the name or the path of another."""
import http.server, os, signal, threading, time
from harness import BATON, Cluster, background, case, error_of, get, put, run
from helpers.buckets import Bucket, bucket, copy_bucket
from helpers.constants import SHORT_LEASE
from helpers.gateways import APART, settings, what_is_wrong_with
from helpers.stores import (
    SPLIT, address, copy, elsewhere, frame, mount, replace_the_machines, serve, servers, shown, start, stop, stop_all_but_the_keepers, up, within,
)

PROMISE = "N71"


@case(*APART, small="1G", bug="L4")
def gc_on_a_machine_that_sees_another_store(c):
    other, frame = Cluster(c.small + "/other"), os.urandom(9 << 20)
    try:
        assert other.baton("up", other.dir, "--store", f"{c.small}/other-metadata,data={c.small}/other-data") == 0
        os.mkdir(other.a + "/shot")
        put(other.a + "/shot/frame", frame)
        status = run("unshare", "-m", "sh", "-c", f"mount --bind {c.small}/other-data {c.small}/data && exec {BATON} gc --cluster {c.dir}")
        if wrong := what_is_wrong_with(other.b + "/shot/frame", frame):
            return f"`baton gc` of one file system exited with {status}, and a synced file of another now gives {wrong}"
    finally:
        other.destroy()


@case(*APART, small="1G", bug="L4")
def mount_on_a_machine_that_sees_another_store(c):
    assert c.baton("format", "--without-keepers", f"{c.small}/other-metadata,data={c.small}/other-data") == 0
    os.mkdir(inner := c.dir + "/inner")
    put(c.dir + "/frame", frame := os.urandom(9 << 20))
    script = f"""mount --bind {c.small}/other-data {c.small}/data
                 {BATON} mount {settings(c)['servers'][0]} {inner} 2>/dev/null & sleep 5
                 mountpoint -q {inner} && timeout 40 dd if={c.dir}/frame of={inner}/frame bs=1M conv=fsync
                 status=$?; kill $!; wait; exit $status"""
    if run("unshare", "-m", "sh", "-c", script) == 0 and (wrong := what_is_wrong_with(c.b + "/frame", frame)):
        return f"fsync returned 0, and on another mount the file gives {wrong}"


@case("--servers", "1", "--mounts", "0", "--store", "{dir}-store", bug="H85", promise="N58")
def up_of_an_old_directory_whose_store_is_in_use(c):
    assert c.baton("down", c.dir) == 0
    assert run(BATON, "up", other := c.dir + "2", "--store", c.dir + "-store", "--servers", "1", "--mounts", "0", "--trust-store") == 0
    if c.baton("up", c.dir) == 0:
        return "`up` took the store from a cluster that was running on it"
    assert run(BATON, "down", other) == 0 and c.baton("up", c.dir) == 0


@case(*SHORT_LEASE, *SPLIT, bug="L4")
def gc_of_another_file_system(c):
    """Staging has its own store under the same URL, as with another CEPH_CONF. Its gc is run from a machine of production."""
    put(c.a + "/frame", frame("p"))
    for folder in ("staging-meta", "staging-data"):
        os.mkdir(f"{c.dir}/{folder}")
    url, at = f"{c.dir}/meta,data={c.dir}/data", address()
    staging = elsewhere(c.dir + "/staging-meta", c.dir + "/meta", c.dir + "/staging-data", c.dir + "/data")
    assert run(*staging, BATON, "format", "--without-keepers", url) == 0
    start(c, "staging", "server", url, "--name", "staging", "--listen", at, prefix=staging)
    time.sleep(3)
    status = run(BATON, "gc", "--cluster", at)
    if (left := within(20, get, c.b + "/frame")) != frame("p"):
        return f"gc of another file system exited with {status}, and a synced file of this one now gives {shown(left)}"


@case(*SHORT_LEASE, *SPLIT, bug="L4")
def mount_that_finds_another_store(c):
    """On one render node the data store's URL leads to the store of another file system, as with an old ceph.conf."""
    assert run(BATON, "format", "--without-keepers", f"{c.dir}/other-meta,data={c.dir}/other-data") == 0
    node = mount(c, "node", ",".join(servers(c)), prefix=elsewhere(c.dir + "/other-data", c.dir + "/data"))
    if node and within(30, put, node + "/frame", frame("n")) is None:
        if (left := within(20, get, c.b + "/frame")) != frame("n"):
            return f"fsync returned 0, and on every other mount the file gives {shown(left)}"


@case("--servers", "1", "--mounts", "0", bug="L4")
def gc_of_a_bucket_of_the_same_name(c):
    """On the operator's machine the URL leads to a copy at another endpoint, which nobody has adopted."""
    url, at = bucket(c), address()
    assert run(BATON, "format", "--without-keepers", url) == 0
    start(c, "s3", "server", url, "--name", "s3", "--listen", at)
    time.sleep(2)
    put((node := mount(c, "node", at)) + "/frame", frame("p"))
    Copy = copy_bucket(c)
    os.unlink(node + "/frame")
    blocks = lambda objects: [key for key in objects.copy() if key.startswith("/b/data/i")]
    while blocks(Bucket.objects):
        time.sleep(0.5)
    status = run(*elsewhere(c.dir + "/copy.env", c.dir + "/s3.env"), BATON, "gc", "--cluster", at)
    assert run(BATON, "gc", "--cluster", at) == 0
    if status == 0 or not blocks(Copy.objects):
        return f"gc exited with {status}, and the copy has {len(blocks(Copy.objects))} of 1 blocks left"


@case("--servers", "1", "--mounts", "0", "--store", "{dir}/trial", bug="H96", promise="N58")
def up_of_an_old_directory_that_finds_another_file_system(c):
    """Its URL leads to production, as with another CEPH_CONF."""
    assert c.baton("down", c.dir) == 0 and run(BATON, "format", "--without-keepers", production := c.dir + "/production") == 0
    assert serve(c, production, "first")
    run(*elsewhere(production, c.dir + "/trial"), BATON, "up", c.dir, seconds=10)
    if b"server-0" in get(production + "/roster+"):
        return "`up` has enrolled a server on loopback in the roster of production"
    assert up(c)


@case("--servers", "1", "--mounts", "0", bug="L4")
def store_whose_disk_gets_another_number(c):
    """The server's machine restarts, and finds its XFS under another device number. A mount on another machine outlives that."""
    os.makedirs(c.dir + "/mnt", exist_ok=True)
    os.mkdir(disk := c.dir + "/disk")
    assert run("truncate", "-s", "320M", image := c.dir + "/image") == 0 and run("mkfs.xfs", image) == 0
    assert run("mount", "-o", "loop", image, disk) == 0 and run(BATON, "format", "--without-keepers", url := disk + "/store") == 0
    put((node := mount(c, "node", at := serve(c, url, "xfs"), "--keyless")) + "/frame", frame("p"))
    stop(c, "xfs")
    number = os.stat(disk).st_dev
    with open(f"/dev/loop{os.minor(number)}"):
        assert run("umount", disk) == 0 and run("cp", image, image + "-again") == 0
        assert run("mount", "-o", "loop,nouuid", image + "-again", disk) == 0
    assert os.stat(disk).st_dev != number and serve(c, url, "xfs", at)
    if outcome := within(30, put, node + "/frame", frame("n")):
        return f"the mount takes the store for a copy, and an fsync gives {outcome}"


def store_and_its_image(c):
    """Returns the store's URL, and what runs a command as on a machine that was cloned from this one."""
    for folder in ("mnt", "disk", "clone"):
        os.makedirs(f"{c.dir}/{folder}", exist_ok=True)
    assert run("truncate", "-s", "320M", image := c.dir + "/image") == 0 and run("mkfs.xfs", image) == 0
    assert run("mount", "-o", "loop", image, disk := c.dir + "/disk") == 0 and run(BATON, "format", "--without-keepers", url := disk + "/store") == 0
    assert run("umount", disk) == 0 and run("cp", image, image + "-clone") == 0
    assert run("mount", "-o", "loop", image, disk) == 0 and run("mount", "-o", "loop,nouuid", image + "-clone", c.dir + "/clone") == 0
    return url, elsewhere(c.dir + "/clone", disk)


@case("--servers", "1", "--mounts", "0", bug="L5")
def mount_that_finds_an_image_of_the_stores_disk(c):
    url, cloned = store_and_its_image(c)
    reader = mount(c, "reader", at := serve(c, url, "xfs"), "--direct")
    if node := mount(c, "node", at, "--direct", prefix=cloned):
        put(node + "/frame", frame("p"))
        return f"a mount has put its blocks into the image, and elsewhere its synced file gives {shown(within(30, get, reader + '/frame'))}"
    assert reader and b"a copy" in get(c.dir + "/log/mount-node.log")


@case("--servers", "1", "--mounts", "0", bug="L5")
def mount_that_finds_an_image_which_is_full(c):
    """It cannot write its probe. Then room is made."""
    url, cloned = store_and_its_image(c)
    reader = mount(c, "reader", at := serve(c, url, "xfs"), "--direct")
    with open(filler := c.dir + "/clone/filler", "wb") as file:
        for size in (1 << 24, 1 << 20, 1 << 16, 1 << 12):
            while not error_of(os.posix_fallocate, file.fileno(), os.path.getsize(filler), size):
                pass
    node = mount(c, "node", at, "--direct", prefix=cloned)
    os.truncate(filler, 0)
    assert reader
    if node and within(30, put, node + "/frame", frame("p")) is None and (left := within(30, get, reader + "/frame")) != frame("p"):
        return f"a mount has put its blocks into the image, and elsewhere its synced file gives {shown(left)}"


@case("--servers", "1", "--mounts", "0", bug="L5")
def gateway_that_finds_an_image_of_the_stores_disk(c):
    url, cloned = store_and_its_image(c)
    assert serve(c, url, "xfs")
    copy(url + "/roster+", c.dir + "/clone/store/roster+")
    gateway = start(c, "gateway", "gateway", url, "--listen", address(), prefix=cloned)
    while gateway.poll() is None:
        if b"joined the cluster" in get(c.dir + "/log/gateway.log"):
            return "a gateway whose blocks go into the image has joined the cluster"
        time.sleep(0.1)
    assert b"a copy" in get(c.dir + "/log/gateway.log")


def image_of_a_cluster(c, *names):
    """These servers run, and the image has their addresses."""
    url, cloned = store_and_its_image(c)
    addresses = [serve(c, url, name) for name in names]
    copy(url + "/roster+", c.dir + "/clone/store/roster+")
    return url, cloned, addresses


def ends_for_a_copy(c, name):
    deadline = time.time() + 60
    while c.is_running(name) and time.time() < deadline:
        time.sleep(0.1)
    return not c.is_running(name) and b"a copy of the store" in get(f"{c.dir}/log/{name}.log")


@case("--servers", "1", "--mounts", "0", bug="L5")
def server_that_finds_an_image_beside_a_running_one(c):
    url, cloned, (_, at) = image_of_a_cluster(c, "first", "second")
    stop(c, "second"), replace_the_machines(c)
    if serve(c, url, "second", at, cloned) or not ends_for_a_copy(c, "second"):
        return "a server has served an image, while another ran on its original"


@case("--servers", "1", "--mounts", "0", bug="L5")
def servers_that_vouch_for_each_others_image(c):
    """Those with the original are frozen meanwhile."""
    url, cloned, _ = image_of_a_cluster(c, *(originals := ("first", "second")))
    for name in originals:
        c.signal(name, signal.SIGSTOP)
    assert serve(c, url, "third", None, cloned) and serve(c, url, "fourth", None, cloned)
    for name in originals:
        c.signal(name, signal.SIGCONT)
    if not (ends_for_a_copy(c, "third") and ends_for_a_copy(c, "fourth")):
        return "a server goes on with an image, beside those that have the original"
    if not all(map(c.is_running, originals)):
        return "a server with the original has ended"


@case("--servers", "1", "--mounts", "0", bug="L5")
def server_that_finds_a_full_bucket_of_the_same_name(c):
    """Its copy lists no endpoints, so only the other server can tell."""
    url, _, astray, make_room = copy_that_is_full(c)
    del Bucket.__subclasses__()[-1].objects["/b/endpoints"]
    process = start(c, "astray", "server", url, "--name", "astray", "--listen", address(), prefix=astray)
    while process.poll() is None and b"waiting for the store" not in get(log := c.dir + "/log/astray.log"):
        time.sleep(0.1)
    make_room()
    while process.poll() is None and b"joined" not in get(log):
        time.sleep(0.1)
    if b"joined" in get(log):
        return "a server that could not write its probe has joined in a copy, once that had room"
    assert b"a copy of the bucket" in get(log)


@case("--servers", "1", "--mounts", "0", bug="L5")
def mount_that_finds_an_image_while_its_server_is_slow_to_look(c):
    assert run(BATON, "format", "--without-keepers", url := bucket(c)) == 0
    at, Copy, apply, is_slow = serve(c, url, "s3"), copy_bucket(c), Bucket.apply, [True]
    Copy.apply = classmethod(apply.__func__)
    Bucket.apply = classmethod(lambda _, method, key, *rest: (503, {}, b"") if is_slow[0] and key.startswith("/b/data/probe.") and key[-1] != "." else apply(method, key, *rest))
    assert (node := mount(c, "node", at, "--direct", prefix=elsewhere(c.dir + "/copy.env", c.dir + "/s3.env")))
    put(node + "/frame", frame("n"))
    is_slow[0] = False
    put(node + "/later", frame("n"))
    if strays := [key for key in Copy.objects if key.startswith("/b/data/i")]:
        return f"a mount has put {strays} into a copy"
    assert get(mount(c, "reader", at, "--direct") + "/frame") == frame("n")


@case("--servers", "1", "--mounts", "0", bug="L5")
def server_that_finds_an_image_of_the_stores_disk(c):
    url, cloned = store_and_its_image(c)
    assert (at := serve(c, url, "xfs"))
    put(mount(c, "node", at, "--keyless") + "/frame", frame("p"))
    stop(c, "mount-node", "xfs")
    if serve(c, url, "xfs", at, cloned) and not os.path.exists(mount(c, "later", at, "--keyless") + "/frame"):
        return "a server has served the image in its original's place, and a synced file is gone"


@case("--servers", "1", "--mounts", "0", bug="L5")
def server_whose_usual_endpoint_leads_to_a_copy(c):
    """As `localhost` does on another machine."""
    assert run(BATON, "format", "--without-keepers", url := bucket(c)) == 0
    copied = dict(Bucket.objects)
    assert (at := serve(c, url, "s3"))
    put(mount(c, "node", at, "--keyless") + "/frame", frame("p"))
    stop(c, "mount-node", "s3")
    Bucket.objects = copied
    if serve(c, url, "s3", at) and not os.path.exists(mount(c, "later", at, "--keyless") + "/frame"):
        return "a server has served the copy in its original's place, and a synced file is gone"


@case("--servers", "1", "--mounts", "0", bug="L4")
def store_in_the_image_of_a_container(c):
    """An overlay makes a folder anew when something is first written into it."""
    for folder in ("mnt", "upper", "work", "root"):
        os.makedirs(f"{c.dir}/{folder}", exist_ok=True)
    assert run(BATON, "format", "--without-keepers", c.dir + "/image/store") == 0
    assert run("mount", "-t", "overlay", "-o", f"lowerdir={c.dir}/image,upperdir={c.dir}/upper,workdir={c.dir}/work", "none", c.dir + "/root") == 0
    start(c, "container", "server", c.dir + "/root/store", "--name", "container", "--listen", at := address())
    time.sleep(3)
    if outcome := within(30, put, node + "/frame", frame("p")) if (node := mount(c, "node", at)) else "no mount":
        return f"the server takes its store for another, and an fsync gives {outcome}"


@case(*SHORT_LEASE, *SPLIT, bug="L4")
def store_by_other_paths(c):
    """A symbolic link, a bind mount and `mv` make no copy."""
    put(c.a + "/frame", frame("p"))
    stop_all_but_the_keepers(c)
    os.rename(c.dir + "/data", c.dir + "/moved")
    os.mkdir(c.dir + "/bound")
    for half in ("meta", "moved"):
        os.symlink(f"{c.dir}/{half}", f"{c.dir}/{half}-link")
    assert run("mount", "--bind", c.dir + "/moved", c.dir + "/bound") == 0
    for metadata, data in (("meta", "moved"), ("meta-link", "moved-link"), ("meta", "bound")):
        at = serve(c, f"{c.dir}/{metadata},data={c.dir}/{data}")
        if not (at and (node := mount(c, data, at, "--direct")) and get(node + "/frame") == frame("p")):
            return f"the store is refused as {metadata} and {data}"
        stop(c, "mount-" + data)
        stop(c, "server-0")


@case("--servers", "1", "--mounts", "0", bug="L4")
def mount_that_finds_a_bucket_of_the_same_name(c):
    """On a render node the URL leads to a copy at another endpoint, which nobody has adopted."""
    assert run(BATON, "format", "--without-keepers", url := bucket(c)) == 0
    copy_bucket(c)
    reader = mount(c, "reader", at := serve(c, url, "s3"), "--direct")
    node = mount(c, "node", at, "--direct", prefix=elsewhere(c.dir + "/copy.env", c.dir + "/s3.env"))
    assert reader
    if node and within(30, put, node + "/frame", frame("n")) is None:
        if (left := within(20, get, reader + "/frame")) != frame("n"):
            return f"fsync returned 0, and on every other mount the file gives {shown(left)}"


def copy_that_is_full(c):
    """Returns the URL, the server's address, what runs a command where the URL leads to the copy, and what makes room there."""
    assert run(BATON, "format", "--without-keepers", url := bucket(c)) == 0
    at, Copy, has_room = serve(c, url, "s3"), copy_bucket(c), threading.Event()
    apply, full = Copy.apply, (403, {}, b"<Error><Code>QuotaExceeded</Code></Error>")
    Copy.apply = classmethod(lambda _, method, *rest: full if method == "PUT" and not has_room.is_set() else apply(method, *rest))
    return url, at, elsewhere(c.dir + "/copy.env", c.dir + "/s3.env"), has_room.set


@case("--servers", "1", "--mounts", "0", bug="L5")
def mount_that_finds_a_full_bucket_of_the_same_name(c):
    _, at, astray, make_room = copy_that_is_full(c)
    reader, node = mount(c, "reader", at, "--direct"), mount(c, "node", at, "--direct", prefix=astray)
    make_room()
    assert reader
    if node and within(30, put, node + "/frame", frame("n")) is None and (left := within(20, get, reader + "/frame")) != frame("n"):
        return f"fsync returned 0, and on every other mount the file gives {shown(left)}"


@case("--servers", "1", "--mounts", "0", bug="L5")
def gateway_that_finds_a_full_bucket_of_the_same_name(c):
    url, at, astray, make_room = copy_that_is_full(c)
    gateway = start(c, "gateway", "gateway", url, "--name", "astray", "--listen", address(), prefix=astray)
    while gateway.poll() is None and b"joined" not in get(c.dir + "/log/gateway.log"):
        time.sleep(0.1)
    make_room()
    node = mount(c, "node", at)
    if within(30, put, node + "/frame", frame("n")) is None:
        stop(c, "gateway")
        if (left := within(20, get, mount(c, "reader", at) + "/frame")) != frame("n"):
            return f"fsync returned 0, and once the gateway has stopped the file gives {shown(left)}"


@case("--servers", "1", "--mounts", "0", bug="L5")
def gateway_that_finds_a_bucket_of_the_same_name(c):
    assert run(BATON, "format", "--without-keepers", url := bucket(c)) == 0
    at = serve(c, url, "s3")
    copy_bucket(c)
    gateway = start(c, "gateway", "gateway", url, "--name", "astray", "--listen", address(), prefix=elsewhere(c.dir + "/copy.env", c.dir + "/s3.env"))
    while gateway.poll() is None and b"joined" not in get(c.dir + "/log/gateway.log"):
        time.sleep(0.1)
    put(mount(c, "node", at) + "/frame", frame("n"))
    stop(c, "gateway")
    if (left := within(20, get, mount(c, "reader", at) + "/frame")) != frame("n"):
        return f"fsync returned 0, and without that gateway the file gives {shown(left)}"


@case("--servers", "1", "--mounts", "0", bug="L5")
def server_that_finds_a_bucket_of_the_same_name(c):
    assert run(BATON, "format", "--without-keepers", url := bucket(c)) == 0
    first, second = serve(c, url, "first"), serve(c, url, "second")
    os.mkdir((node := mount(c, "node", first)) + "/shot")
    assert run(BATON, "move", "/shot", "--to", "second", "--cluster", first) == 0
    stop(c, "first", "second", how=signal.SIGKILL)
    copy_bucket(c)
    serve(c, url, "first", first)
    if serve(c, url, "second", second, elsewhere(c.dir + "/copy.env", c.dir + "/s3.env")):
        time.sleep(5)
        if within(30, put, node + "/shot/notes", b"synced") is None:
            stop(c, "second", how=signal.SIGKILL)
            if (left := within(30, get, mount(c, "later", first) + "/shot/notes")) != b"synced":
                return f"after the crash of that server, a synced file gives {shown(left)}"


def join(c, url, name, conf):
    """Starts a server whose URL leads to the endpoint in `conf`. Returns its address, or what it says if it ends or waits."""
    put(log := f"{c.dir}/log/{name}.log", b"")
    process = start(c, name, "server", url, "--name", name, "--listen", at := address(), "--keyless", prefix=elsewhere(f"{c.dir}/{conf}", c.dir + "/s3.env"))
    while process.poll() is None and b"may be a copy" not in get(log):
        if b" serving shard=" in get(log):
            return at
        time.sleep(0.1)
    stop(c, name, how=signal.SIGKILL)
    return get(log).decode()


@case("--servers", "1", "--mounts", "0", bug="L5")
def first_server_that_finds_a_bucket_of_the_same_name(c):
    """No other server runs. Only the metadata is in the bucket, which has two endpoints of its own."""
    assert run(BATON, "format", "--without-keepers", url := f"{bucket(c)},data={c.dir}/blocks", "--read-lease", "1s") == 0
    background((other := http.server.ThreadingHTTPServer(("127.0.0.1", 0), Bucket)).serve_forever)
    put(c.dir + "/other.env", get(c.dir + "/s3.env").rsplit(b":", 1)[0] + b":%d" % other.server_port)
    assert serve(c, url, "first")
    stop(c, "first")
    copy_bucket(c)
    if "a copy of the bucket" not in (said := join(c, url, "first", "copy.env")):
        return f"a server has started on a copy of the metadata, with the original's blocks: {said}"
    answer, Bucket.do_GET = Bucket.do_GET, lambda self: answer(self) if type(self) is not Bucket else self.send_error(503)
    if "may be a copy" not in (said := join(c, url, "first", "copy.env")):
        return f"a server has started on a copy while the original was away: {said}"
    Bucket.do_GET = answer
    if run(*elsewhere(c.dir + "/other.env", c.dir + "/s3.env"), BATON, "adopt", url, "--discard-newer") == 0:
        return "adopt has taken the original for a copy, because it found it at another endpoint"
    assert join(c, url, "first", "other.env").startswith("127."), "that endpoint leads to the original"
    stop(c, "first")
    assert run(*elsewhere(c.dir + "/copy.env", c.dir + "/s3.env"), BATON, "adopt", url, "--discard-newer") == 0
    assert join(c, url, "first", "copy.env").startswith("127."), "the copy has been adopted"


@case("--servers", "1", "--mounts", "0", bug="L5")
def server_with_a_copy_that_starts_beside_a_frozen_one(c):
    """Its copy lists no endpoints, so only the other server can tell."""
    assert run(BATON, "format", "--without-keepers", url := bucket(c)) == 0
    assert serve(c, url, "first")
    copy_bucket(c).objects.pop("/b/endpoints", None)
    c.signal("first", signal.SIGSTOP)
    start(c, "second", "server", url, "--name", "second", "--listen", address(), "--keyless", prefix=elsewhere(c.dir + "/copy.env", c.dir + "/s3.env"))
    while c.is_running("second") and b"joined" not in get(c.dir + "/log/second.log"):
        time.sleep(0.1)
    c.signal("first", signal.SIGCONT)
    for _ in range(300):
        if b"a copy of the bucket" in get(c.dir + "/log/second.log"):
            return None if c.is_running("first") else "the server with the original has ended"
        time.sleep(0.1)
    return "a server goes on with a copy of the bucket, beside one that has the original"


@case(*SPLIT, bug="L58", promise="N58")
def copy_of_a_clusters_directory_that_names_its_store(c):
    put(c.a + "/frame", frame("p"))
    assert c.baton("down", c.dir) == 0
    copy(c.dir, other := c.dir + "-copy")
    if c.baton("up", other) == 0:
        os.unlink(other + "/mnt/0/frame")
        assert c.baton("down", other) == 0
    assert up(c)
    if (left := within(20, get, c.b + "/frame")) != frame("p"):
        return f"a file was removed in a copy of the cluster's directory, and in the original it gives {shown(left)}"


@case(bug="L58", promise="N58")
def copy_of_a_clusters_directory_that_links_to_its_store(c):
    assert c.baton("down", c.dir) == 0
    os.rename(c.dir + "/store", c.dir + "-disk")
    os.symlink(c.dir + "-disk", c.dir + "/store")
    assert up(c)
    return copy_of_a_clusters_directory_that_names_its_store(c)
