"""Blocks and records that cannot be read."""
import contextlib, glob, http.client, os, re, subprocess, time
from harness import BATON, case, error_of, get, put, run
from helpers.commands import must
from helpers.stores import address, frame, mount, said, serve, servers, stop, up, within

PROMISE = "D77"


def read_damaged_blocks(c, names):
    """Returns what each block had, by its path."""
    for name in names:
        put(f"{c.a}/{name}", frame(name))
    blocks = {it: get(it) for it in glob.glob(c.dir + "/store/data/*/i*+")}
    for block, content in blocks.items():
        put(block, bytes(len(content)))
    assert len(blocks) == len(names) and all(error_of(get, f"{c.b}/{name}") == "EIO" for name in names)
    return blocks


def comes_to_name(c, blocks, count, seconds):
    deadline = time.time() + seconds
    while (status := said(c, "status")[1]) and sum(os.path.basename(it)[:-1] in status for it in blocks) != count:
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


def goes_on_naming(c, blocks):
    """One answer that lacks them may have come without the server's."""
    return not comes_to_name(c, blocks, 0, 8) or comes_to_name(c, blocks, len(blocks), 60)


@case("--servers", "1", bug="W109")
def two_damaged_blocks_at_once(c):
    if not comes_to_name(c, read_damaged_blocks(c, "fg"), 2, 15):
        return "two damaged blocks have been read, and status does not name both"


@case("--servers", "1", bug="W109")
def status_names_a_block_that_has_been_mended(c):
    assert comes_to_name(c, blocks := read_damaged_blocks(c, "f"), 1, 15)
    for block, content in blocks.items():
        put(block, content)
    assert get(c.b + "/f") == frame("f")
    if not comes_to_name(c, blocks, 0, 3):
        return "a block has been put back and read, and status still calls it damaged"


@case("--servers", "1", bug="W109")
def status_forgets_a_damaged_block_when_its_server_restarts(c):
    assert comes_to_name(c, blocks := read_damaged_blocks(c, "f"), 1, 15)
    stop(c, "server-0")
    assert up(c)
    put(c.b + "/after", b"x")
    if not comes_to_name(c, blocks, 1, 6):
        return "a block is still damaged, and since its server has restarted status does not name it"


@case("--servers", "1", bug="W109")
def status_misses_some_of_many_damaged_blocks(c):
    if not comes_to_name(c, blocks := read_damaged_blocks(c, "abcdefghijklmnopqrst"), len(blocks), 6):
        return "twenty damaged blocks have been read, and status does not name them all"


@case("--servers", "1", bug="W109")
def status_forgets_a_damaged_block_that_only_a_snapshot_has(c):
    must(c, "volume", "create", "/v"), put(c.a + "/v/f", frame("f")), must(c, "snapshot", "create", "v@night")
    [block] = glob.glob(c.dir + "/store/data/*/*.*.*.*+")
    put(block, bytes(len(get(block))))
    assert error_of(get, c.b + "/v/f") == "EIO" and comes_to_name(c, [block], 1, 60)
    os.unlink(c.a + "/v/f")
    if not goes_on_naming(c, [block]):
        return "a snapshot has a damaged block, and status no longer names it"


@case("--servers", "1", "--mounts", "1", bug="W109")
def status_and_health_say_that_a_block_is_damaged_which_nobody_has_checked_since(c):
    watched = address()
    c.b = mount(c, "reader", ",".join(servers(c)), "--metrics", watched)
    assert comes_to_name(c, blocks := read_damaged_blocks(c, "f"), 1, 60)
    with contextlib.closing(http.client.HTTPConnection(watched)) as asked:
        asked.request("GET", "/health")
        health = asked.getresponse().read()
    stop(c, "mount-reader")
    for block, content in blocks.items():
        put(block, content)
    status = must(c, "status")
    if health != b"ok\n" or not re.search(r"met at \d{4}-\S+ and not checked since", status):
        return f"a read has failed once. /health says {health}, and after the repair status says: {status[status.find('WARNING'):][:200]}"
    must(c, "fsck", "--deep")


def read_what_the_disk_has_lost(c, pattern, read):
    """The store is on an ext4 of its own. The extent of one object is made to lead beyond that disk."""
    image, disk = c.small + "/image", c.small + "/disk"
    store, attach = disk + "/store", ["mount", "-o", "loop,errors=continue", image, disk]
    os.mkdir(disk), os.makedirs(c.dir + "/mnt", exist_ok=True)
    assert run("mkfs.ext4", "-q", image, "64M") == 0 and run(*attach) == 0 and run(BATON, "format", "--without-keepers", store) == 0
    node = mount(c, "writer", serve(c, store, "first"))
    os.mkdir(node + "/d"), put(node + "/d/needle", b"needle" * 50_000), put(node + "/other", b"x")
    victims = lambda: [it for it in glob.glob(store + pattern) if b"needle" in (within(5, get, it) or b"")]
    deadline = time.time() + 60
    while not victims():
        assert time.time() < deadline, "it is not written back"
        put(node + "/other", b"x"), time.sleep(0.1)
    time.sleep(2)
    stop(c, "mount-writer"), stop(c, "first")
    (victim,) = victims()
    assert run("umount", disk) == 0 and run("debugfs", "-w", "-R", f"set_inode_field {victim[len(disk):]} block[5] 99999999", image) == 0
    assert run(*attach) == 0 and error_of(get, victim)
    node = mount(c, "reader", serve(c, store, "first"))
    assert get(node + "/other") == b"x"
    if (outcome := within(15, read, node)) != "EIO":
        return f"a read ended in {outcome!r:.40}"


@case("--servers", "1", "--mounts", "0", small="128M", bug="H113", promise="D50")
def block_that_the_disk_cannot_read(c):
    return read_what_the_disk_has_lost(c, "/data/_*/*+", lambda node: get(node + "/d/needle"))


def start_with_an_unreadable_object(c, name, is_inode_sound=False):
    """Returns a mount, and the log of its server."""
    image, disk = c.small + "/image", c.small + "/disk"
    store, attach = disk + "/store", ["mount", "-o", "loop,errors=continue", image, disk]
    os.mkdir(disk), os.makedirs(c.dir + "/mnt", exist_ok=True)
    assert run("mkfs.ext4", "-q", image, "64M") == 0 and run(*attach) == 0 and run(BATON, "format", "--without-keepers", store, "--read-lease", "500ms") == 0
    put(mount(c, "writer", serve(c, store, "first")) + "/f", b"x")
    stop(c, "mount-writer"), stop(c, "first")
    if not os.path.exists(f"{store}/{name}"):
        os.makedirs(os.path.dirname(f"{store}/{name}")), put(f"{store}/{name}", b"junk")
    assert run("umount", disk) == 0
    first = int(subprocess.check_output(["debugfs", "-R", f"bmap /store/{name} 0", image], stderr=subprocess.DEVNULL))
    # Either its bytes pass for a node of its tree of extents, or its extent leads beyond the disk.
    for word, value in ({1: 0x10004, 4: first, 5: 0} if is_inode_sound else {5: 99999999}).items():
        assert run("debugfs", "-w", "-R", f"set_inode_field /store/{name} block[{word}] {value}", image) == 0
    assert run(*attach) == 0 and error_of(get, f"{store}/{name}") and os.path.exists(f"{store}/{name}") == is_inode_sound
    return mount(c, "node", serve(c, store, "first")), get(c.dir + "/log/first.log")


@case("--servers", "1", "--mounts", "0", small="128M", bug="H113", promise="D58")
def record_that_nobody_needs_and_the_disk_cannot_read(c):
    node, log = start_with_an_unreadable_object(c, "log/9/0000000000000000+")
    if b"not listed in full" in log:
        return "one unreadable record held up a server's start, and ended its listing of the logs"
    put(node + "/new", b"x")


@case("--servers", "1", "--mounts", "0", small="128M", bug="H113", promise="D58")
def end_that_the_disk_cannot_read(c):
    node, _ = start_with_an_unreadable_object(c, "end/0+", is_inode_sound=True)
    if outcome := within(15, put, node + "/new", b"x"):
        return f"the note of the log's end is not replaced, and a change ends in {outcome}"


@case("--servers", "1", "--mounts", "0", small="128M", bug="H2191", promise="D58", fails="sometimes")
def end_that_the_disk_can_neither_read_nor_replace(c):
    node, _ = start_with_an_unreadable_object(c, "end/0+")
    if (outcome := within(15, put, node + "/new", b"x")) == "a hang":
        return "a change waits, although the store refuses"
    assert outcome == "EIO", outcome
    assert "end/0" in said(c, "status", "--cluster", get(f"/proc/{c.pid('first')}/cmdline").decode().split("\0")[-3])[1]
