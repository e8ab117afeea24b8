"""Stores that have been put back from a backup.

The cases that copy a backup over a trimmed log need a log of objects. `backup_on_top_of_a_quiet_log` has a replicated one.
"""
import ctypes, errno, glob, os, shutil, signal, struct, subprocess, time
from harness import BATON, WITHOUT_KEEPERS, case, get, libc, put, run
from helpers.buckets import Bucket, bucket, copy_bucket
from helpers.commands import begin, command, end_of, must, start_again_on
from helpers.constants import SHORT_LEASE
from helpers.lab import ask, at_home, wait_for
from helpers.stores import (
    ALONE, SPLIT, WRITE_BACK, address, adopt, back_up, copy, elsewhere, end_of_log, frame, mount, put_back, records, replace_the_machines, serve,
    servers, settle_on_pages, shown, start, stop, stop_servers, up, within,
)

PROMISE = "N70"


def snapshot(c, folder):
    """A copy of one moment, while the only server runs."""
    c.signal("server-0", signal.SIGSTOP)
    while run("grep", "-q", "^State:.[^T]", *glob.glob(f"/proc/{c.pid('server-0')}/task/*/status")) == 0:
        time.sleep(0.01)
    copy(f"{c.dir}/{folder}", f"{c.dir}/{folder}-copy")
    c.signal("server-0", signal.SIGCONT)


def restore(c):
    """recovery.md: "To restore for good, stop all servers and run" adopt."""
    stop_servers(c)
    shutil.rmtree(c.dir + "/meta")
    copy(c.dir + "/meta-copy", c.dir + "/meta")
    assert adopt(f"{c.dir}/meta,data={c.dir}/data")
    # It may go on waiting for the mounts from before.
    start(c, "up", "up", c.dir)
    assert wait_for(lambda: at_home(ask(c.dir, "status")) == 3, 60), "the restored store is not served"


@case(*SHORT_LEASE, *SPLIT, bug="L16")
def mount_that_outlives_a_restore(c):
    back_up(c, "meta")
    put(c.a + "/newer", frame("o"))
    time.sleep(3)
    old = os.open(c.a + "/newer", os.O_WRONLY)
    restore(c)
    fresh = mount(c, "fresh", ",".join(servers(c)))
    put(fresh + "/other", frame("n"))
    within(15, os.ftruncate, old, 5)
    if (left := within(30, get, fresh + "/other")) != frame("n"):
        return f"a descriptor from before the restore truncated another file, which was synced after it: {shown(left)} are left"


@case(*SHORT_LEASE, bug="L16", promise="D42")
def making_do_with_an_older_directory(c):
    """dir/i05 is /tmp."""
    os.mkdir(c.a + "/tmp")
    os.mkdir(c.a + "/shows")
    time.sleep(WRITE_BACK)
    older = get(head := c.dir + "/store/dir/i05+")
    os.mkdir(c.a + "/tmp/shot")
    os.rename(c.a + "/tmp/shot", c.a + "/shows/shot")
    put(c.a + "/shows/shot/frame", frame("p"))
    settle_on_pages(c)
    assert c.baton("down", c.dir) == 0
    put(head, older)
    assert up(c) and c.baton("accept-older", "dir/i05") == 0
    assert get(c.a + "/shows/shot/frame") == frame("p")
    if within(20, os.mkdir, c.a + "/tmp/new") is None:
        time.sleep(1)
        left, names = within(20, get, c.b + "/shows/shot/frame"), within(20, os.listdir, c.b + "/tmp/new")
        if left != frame("p") or names:
            return f"after a mkdir in /tmp, a synced file in /shows gives {shown(left)}, and the new directory lists {names}"


@case(*SHORT_LEASE, *SPLIT, bug="L16", promise="D42", twin=True)
def files_made_after_a_log_was_given_up(c):
    """The store has lost the end of a log. The servers say: "To give up all that is newer, run baton adopt"."""
    time.sleep(1)
    lose_the_rest = end_of_log(c.dir + "/meta")
    put(c.a + "/old", frame("o"))
    time.sleep(WRITE_BACK)
    stop(c, "mount-0", "mount-1")
    stop_servers(c, how=signal.SIGKILL)
    lose_the_rest(c.dir + "/meta")
    assert run(BATON, "adopt", f"{c.dir}/meta,data={c.dir}/data", "--discard-newer", "--accept-incomplete") == 0
    if not up(c):
        return None
    if within(30, put, c.a + "/new", frame("n")) is None:
        old = within(20, get, c.b + "/old")
        within(20, put, c.a + "/old", b"short")
        if (new := within(20, get, c.b + "/new")) != frame("n") or old == frame("n"):
            return f"a new file took the place of an old one, which gave {shown(old)}. Once that was rewritten, the new one gave {shown(new)}"


@case(*WITHOUT_KEEPERS, *SHORT_LEASE, *SPLIT, "--servers", "1", bug="L16", promise="N68")
def restore_on_top_of_newer_metadata(c):
    """All of a backup is copied over the metadata, as `rados import` or `aws s3 sync` would, and adopted.
    `adopt` would refuse it with a restart after the backup, with the later checkpoint, or with the later runs of a replicated log."""
    put(c.a + "/f", b"backed up")
    snapshot(c, "meta")
    fd = os.open(c.a + "/f", os.O_WRONLY)
    for _ in range(1300):
        os.pwrite(fd, b"given up ", 0)
        os.fsync(fd)
    os.close(fd)
    time.sleep(2)
    assert c.baton("down", c.dir) == 0
    for checkpoint in glob.glob(c.dir + "/meta/snap/0/*+"):
        os.unlink(checkpoint)
    copy(c.dir + "/meta-copy", c.dir + "/meta")
    assert adopt(f"{c.dir}/meta,data={c.dir}/data") and up(c) and within(20, get, c.a + "/f") == b"backed up"
    fd = os.open(c.a + "/f", os.O_WRONLY)
    os.pwrite(fd, b"synced   ", 0)
    os.fsync(fd)
    log = os.open(c.a + "/log", os.O_WRONLY | os.O_CREAT)
    for _ in range(1400):
        if within(30, lambda: os.write(log, b"x") and os.fsync(log)):
            break
    if (left := within(30, get, c.b + "/f")) != b"synced   ":
        return f"well after the restore, the shard replayed records that had been given up: a file that was synced since holds {left}"


@case(*SHORT_LEASE, *SPLIT, bug="L17", promise="D76")
def adopt_while_the_metadata_is_away(c):
    """recovery.md: adopt "refuses while any shard is using the data store"."""
    put(c.a + "/frame", frame("p"))
    back_up(c, "meta")
    os.rename(c.dir + "/meta", c.dir + "/away")
    time.sleep(3)
    url = f"{c.dir}/meta-copy,data={c.dir}/data"
    if not adopt(url):
        return None
    os.rename(c.dir + "/away", c.dir + "/meta")
    within(15, os.unlink, c.a + "/frame")
    time.sleep(12)
    stop_servers(c, how=signal.SIGKILL)
    assert adopt(url)
    start(c, "restored", "server", url, "--name", "server-0", "--listen", at := address())
    time.sleep(5)
    if (left := within(30, get, mount(c, "restored", at) + "/frame")) != frame("p"):
        return f"adopt passed although all servers were running. They went on, and a file of the adopted copy gives {shown(left)}"


@case(*SHORT_LEASE, *SPLIT, "--tls", bug="S10")
def revoked_credential_after_a_restore(c):
    url, file = f"{c.dir}/meta,data={c.dir}/data", c.dir + "/stolen.pem"
    assert run(BATON, "credential", "issue", url, "stolen", "--role", "read-write", "--output", file) == 0
    back_up(c, "meta")
    assert run(BATON, "credential", "revoke", url, "stolen") == 0
    time.sleep(3)
    restore(c)
    if (thief := mount(c, "thief", ",".join(servers(c)), "--credential", file)) and within(15, put, thief + "/planted", b"x") is None:
        return "after a restore, a credential that had been revoked can write again"


@case("--servers", "1", "--mounts", "0", bug="L90", promise="N69")
def adopt_of_the_original_with_blocks_from_before_its_first_start(c):
    """That copy has no anchors."""
    url = lambda data: f"{c.dir}/meta,data={c.dir}/{data}"
    assert run(BATON, "format", "--without-keepers", url("data"), "--read-lease", "500ms") == 0
    copy(c.dir + "/data", c.dir + "/stale"), os.makedirs(c.dir + "/mnt", exist_ok=True)
    put(mount(c, "node", serve(c, url("data"), "first")) + "/frame", frame("p"))
    stop(c, "mount-node"), stop(c, "first")
    if adopt(url("stale")):
        return "production has been given an older copy of its data store, which lacks the block of a synced file"
    copy(c.dir + "/meta", c.dir + "/meta-copy")
    assert adopt(f"{c.dir}/meta-copy,data={c.dir}/stale"), "that is what the refusal advises"


@case("--servers", "1", "--mounts", "0", bug="L90", promise="N69")
def adopt_of_the_original_with_an_old_bucket_of_the_same_name(c):
    """Only the blocks are in the bucket."""
    assert run(BATON, "format", "--without-keepers", url := f"{c.dir}/meta,data={bucket(c)}", "--read-lease", "500ms") == 0
    put(mount(c, "early", serve(c, url, "first")) + "/older", frame("o"))
    stop(c, "mount-early"), stop(c, "first")
    anchor, older = "/b/data/anchor.0", copy_bucket(c).objects
    put(mount(c, "node", serve(c, url, "first")) + "/frame", frame("p"))
    while Bucket.objects[anchor] == older.get(anchor):
        time.sleep(0.1)
    stop(c, "mount-node"), stop(c, "first")
    adopt_the_copy = lambda: run(*elsewhere(c.dir + "/copy.env", c.dir + "/s3.env"), BATON, "adopt", url, "--discard-newer") == 0
    if adopt_the_copy():
        return "production has been given an older copy of its bucket, which lacks the block of a synced file"
    copy_bucket(c)
    assert adopt_the_copy(), "that is how a data store is moved"


@case(*SHORT_LEASE, "--tls", bug="S10", promise="D49", twin=True)
def whole_store_put_back_without_adopt(c):
    """As when a snapshot of the pool is rolled back."""
    file = c.dir + "/stolen.pem"
    assert run(BATON, "credential", "issue", store := c.dir + "/store", "stolen", "--role", "read-write", "--output", file) == 0
    back_up(c, "store")
    assert run(BATON, "credential", "revoke", store, "stolen") == 0 and c.baton("down", c.dir) == 0
    put_back(store)
    if up(c) and (thief := mount(c, "thief", servers(c)[0], "--credential", file)) and within(15, put, thief + "/planted", b"x") is None:
        return "a credential that had been revoked can write again"


@case(*SHORT_LEASE, bug="L16", promise="D59", twin=True)
def mount_that_outlives_a_store_put_back_without_adopt(c):
    back_up(c, "store")
    put(c.a + "/newer", frame("o"))
    time.sleep(3)
    old = os.open(c.a + "/newer", os.O_WRONLY)
    stop_servers(c)
    put_back(c.dir + "/store")
    if up(c) and (fresh := mount(c, "fresh", servers(c)[0])):
        put(fresh + "/other", frame("n"))
        within(15, os.ftruncate, old, 5)
        if (left := within(30, get, fresh + "/other")) != frame("n"):
            return f"a descriptor from before truncated another file, which was synced since: {shown(left)} are left"


@case(*WITHOUT_KEEPERS, *SHORT_LEASE, "--servers", "1", bug="L16", promise="D59")
def mount_that_outlives_a_snapshot_put_back(c):
    """No server has started since the snapshot, so only the log's length tells. The other mount has seen nothing newer. Keepers would refuse the store."""
    os.mkdir(c.b + "/older")
    for name in ("mount-1", "server-0"):
        c.signal(name, signal.SIGSTOP)
        time.sleep(1)
    copy(c.dir + "/store", c.dir + "/store-copy")
    c.signal("server-0", signal.SIGCONT)
    os.mkdir(c.a + "/newer")
    old = os.open(c.a + "/newer", os.O_RDONLY)
    stop(c, "server-0", how=signal.SIGKILL)
    put_back(c.dir + "/store"), replace_the_machines(c)
    assert serve(c, c.dir + "/store", at=servers(c)[0])
    c.signal("mount-1", signal.SIGCONT)
    assert within(30, os.mkdir, c.b + "/other") is None, "a mount that has seen nothing newer goes on"
    if (outcome := within(30, lambda: os.mkdir("stray", dir_fd=old))) != "ENOTCONN":
        return f"a change in a directory of the past that was given up gives {outcome}, and another directory has {os.listdir(c.b + '/other')}"


@case(*SHORT_LEASE, "--tls", bug="S10", promise="D49", twin=True)
def authority_put_back_under_running_servers(c):
    file, store = c.dir + "/stolen.pem", c.dir + "/store"
    assert run(BATON, "credential", "issue", store, "stolen", "--role", "read-write", "--output", file) == 0
    older = get(store + "/authority+")
    assert run(BATON, "credential", "revoke", store, "stolen") == 0
    for at in servers(c):
        while "revoked" not in subprocess.run([BATON, "status", "--cluster", at, "--credential", file], capture_output=True, text=True).stderr:
            time.sleep(0.5)
    put(store + "/older", older)
    os.rename(store + "/older", store + "/authority+")
    for _ in range(150):
        if get(store + "/authority+") == older:
            time.sleep(0.1)
    assert c.baton("down", c.dir) == 0
    assert up(c)
    if (thief := mount(c, "thief", servers(c)[0], "--credential", file)) and within(15, put, thief + "/planted", b"x") is None:
        return "once the servers have been restarted, a credential that had been revoked can write again"


def rename_and_copy_the_backup_on_top(c, take_backup, folder):
    """The backup has no object that would replace the later head of the file's new directory."""
    os.mkdir(c.a + "/d")
    put(c.a + "/old", frame("o"))
    take_backup(c, folder)
    os.rename(c.a + "/old", c.a + "/d/moved")
    end, deadline = int(os.path.basename(records(store := f"{c.dir}/{folder}")[-1])[:-1], 16), time.time() + 240
    # Replay looks 64 records past a gap, so a trim that the stop cuts short must have come further.
    given_up = [f"{store}/log/0/{at:016x}+" for at in range(end, end + 128)]
    while any(map(os.path.exists, given_up)) or sum(len(get(it)) > 32 for it in glob.glob(store + "/dir/*+")) < 2:
        assert time.time() < deadline, "the log is not trimmed, or the head not written"
        os.setxattr(c.a, "user.a", os.urandom(60_000))
        time.sleep(0.01)
    assert c.baton("down", c.dir) == 0
    copy(store + "-copy", store)


def two_names(c):
    if os.path.exists(c.a + "/old") and os.path.exists(c.a + "/d/moved"):
        return f"after the restore a file has two names, and a link count of {os.stat(c.a + '/old').st_nlink}"
    assert get(c.b + "/old") == frame("o")


@case(*WITHOUT_KEEPERS, *SHORT_LEASE, *SPLIT, bug="L57", promise="N68")
def backup_on_top_of_a_directory_that_had_no_head_yet(c):
    rename_and_copy_the_backup_on_top(c, back_up, "meta")
    if not adopt(url := f"{c.dir}/meta,data={c.dir}/data"):
        put_back(c.dir + "/meta")
        assert adopt(url), "that is what the refusal advises"
    assert up(c)
    return two_names(c)


@case(*WITHOUT_KEEPERS, *SHORT_LEASE, bug="L68", promise="N68")
def whole_backup_on_top_that_is_started_without_adopt(c):
    rename_and_copy_the_backup_on_top(c, back_up, "store")
    replace_the_machines(c)
    starting = start(c, "up", "up", c.dir)
    while not any(b"and later records are there" in get(it) for it in glob.glob(c.dir + "/log/server-*.log")):
        if starting.poll() is not None:
            assert starting.returncode == 0
            return two_names(c)
        time.sleep(0.1)
    starting.kill()
    stop_servers(c, signal.SIGKILL)
    if b"of two times" not in subprocess.run([BATON, "adopt", c.dir + "/store", "--discard-newer"], capture_output=True, timeout=60).stderr:
        return "once servers had tried the store and raised its claims, adopt found nothing amiss"


@case(*WITHOUT_KEEPERS, *SHORT_LEASE, "--servers", "1", bug="L68", promise="N68")
def snapshot_of_a_running_server_on_top(c):
    """No record has a later term than the claim."""
    rename_and_copy_the_backup_on_top(c, snapshot, "store")
    if not adopt(store := c.dir + "/store"):
        put_back(store)
        assert run(BATON, "adopt", store, "--discard-newer", "--in-place") == 0, "that is what the refusal advises"
    assert up(c)
    return two_names(c)


@case(*WITHOUT_KEEPERS, "--servers", "1", "--mounts", "1", bug="L68", promise="N68")
def backup_on_top_of_a_log_that_was_just_trimmed_to_its_end(c):
    """The server is killed before its next record, which comes within a quarter of a second."""
    store = c.dir + "/store"
    os.mkdir(c.a + "/d"), put(c.a + "/old", frame("o")), back_up(c, "store")
    os.rename(c.a + "/old", c.a + "/d/moved")
    renaming = records(store)[-1]
    for n in range(8):
        put(f"{c.a}/filler-{n}", frame("f", 15_000))
    deadline = time.time() + WRITE_BACK + 5
    while os.path.exists(renaming) and time.time() < deadline:
        time.sleep(0.002)
    stop(c, "server-0", "mount-0", how=signal.SIGKILL)
    copy(store + "-copy", store)
    if run(BATON, "adopt", store, "--discard-newer", "--in-place") == 0 and up(c, 10):
        if all(within(5, os.path.exists, c.a + it) is True for it in ("/old", "/d/moved")):
            return "after the restore a file has two names"


@case(*ALONE, *SPLIT, bug="L95", promise="N69")
def adopt_of_the_original_without_its_data_half(c):
    put(c.a + "/frame", frame("p"))
    assert c.baton("down", c.dir) == 0
    if adopt(c.dir + "/meta"):
        return "adopt took the metadata of a stopped original for a copy of the whole store"
    assert up(c) and get(c.a + "/frame") == frame("p")


def restore_twice(c):
    """After each restore a file is made. Returns their handles and their inode numbers."""
    store, handles, inos = c.dir + "/store", [], []
    assert c.baton("down", c.dir) == 0
    copy(store, store + "-copy")
    for name in ("monday", "tuesday"):
        assert c.baton("down", c.dir) == 0
        put_back(store)
        assert run(BATON, "adopt", store, "--discard-newer", "--in-place") == 0
        assert c.baton("up", c.dir, "--mount-options", f"file_handles={c.dir}/handles") == 0
        put(path := f"{c.a}/{name}", name.encode())
        inos.append(os.stat(path).st_ino), handles.append(ctypes.create_string_buffer(struct.pack("I", 128), 136))
        assert libc.name_to_handle_at(-100, path.encode(), handles[-1], ctypes.byref(ctypes.c_int()), 0) == 0
    return handles, inos


@case(*ALONE, bug="W106")
def file_handle_from_a_past_that_was_given_up(c):
    (old, new), _ = restore_twice(c)
    root = os.open(c.a, os.O_RDONLY)
    if (fd := libc.open_by_handle_at(root, old, os.O_RDONLY)) >= 0:
        return f"a backup was restored a second time, and the handle of a file that went with that reads {os.read(fd, 99)}"
    assert ctypes.get_errno() == errno.ESTALE and os.read(libc.open_by_handle_at(root, new, os.O_RDONLY), 99) == b"tuesday"


@case(*ALONE, bug="W106", promise="D42")
def backup_that_is_restored_twice_draws_the_same_inode_numbers(c):
    _, (first, second) = restore_twice(c)
    if first == second:
        return f"two files have had the inode number {first}"


@case("--servers", "1", "--mounts", "0", bug="W1212", promise="N69")
def suspended_adopt_wakes_and_ends_the_file_system_that_a_second_has_made(c):
    root = os.path.dirname(c.dir)
    start_again_on(c, f"{root}/meta,data={root}/data"), must(c, "down", c.dir)
    subprocess.check_call(["cp", "-a", root + "/meta", root + "/restored"])
    url, [owner] = f"{root}/restored,data={root}/data", glob.glob(root + "/data/**/owner+", recursive=True)
    before, first = get(owner), begin(c, "adopt", url, "--discard-newer")
    while get(owner) == before:
        time.sleep(0.01)
    time.sleep(0.5), first.send_signal(signal.SIGSTOP)
    must(c, "adopt", url, "--discard-newer"), start_again_on(c, url), put(c.a + "/frame", b"pixels")
    first.send_signal(signal.SIGCONT)
    status, _ = end_of(first)
    if status == 0 or command(c, "down", c.dir)[0] or command(c, "up", c.dir)[0]:
        return f"the first adopt exits with {status}, and `baton up` then says: {command(c, 'up', c.dir)[1][:90]}"
    assert get(c.a + "/frame") == b"pixels"
