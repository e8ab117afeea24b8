"""Copies between trees that users have prepared, or change meanwhile."""
import glob, mmap, os, pickle, shutil, signal, socket, subprocess, time
from harness import background, case, child, error_of, get, libc, put
from helpers.commands import begin, command, must
from helpers.locks import address_of
from helpers.processes import wait_until

PROMISE = "N46"
ONE = ("--servers", "1", "--mounts", "1")
HER, HIM, STAFF = 5001, 5002, 6000
SECRET = b"the secret terms"


def as_her(folder, function):
    """A user of the group STAFF. Returns a function that waits for the result."""
    results, result = os.pipe()

    def work():
        os.chdir(folder), os.setgroups([]), os.setgid(STAFF), os.setuid(HER)
        # A change of user clears the signal.
        libc.prctl(1, signal.SIGKILL)
        os.write(result, pickle.dumps(function()))

    child(work), os.close(result)
    return lambda: pickle.loads(open(results, "rb").read())


def content(path):
    return error_of(get, path) or get(path)


def folder(path, mode, uid=0, gid=0):
    os.mkdir(path), os.chown(path, uid, gid), os.chmod(path, mode)
    return path


def volume(c, name, mode):
    must(c, "volume", "create", "/" + name, "--mode", f"{mode:o}")
    return f"{c.a}/{name}"


def backup(c):
    must(c, "snapshot", "create", "show@monday"), must(c, "mirror", "show", url := os.path.dirname(c.dir) + "/mirror")
    return url


def wait_below(c, build, below):
    """Root's private tree is lost. She makes its directories, and waits in the lowest while root restores it."""
    top = volume(c, "show", 0o1777)
    build(top), put(f"{top}/{below}/terms", SECRET)
    assert as_her(top, lambda: content(below + "/terms"))() == "EACCES"
    url = backup(c)
    shutil.rmtree(top + "/contracts")
    root, user = socket.socketpair()
    read = as_her(top, lambda: (os.makedirs(below), os.chdir(below), user.send(b"."), user.recv(1), content("terms"))[-1])
    root.recv(1)
    status, words = command(c, "restore", url, "/show", "--replace")
    root.send(b".")
    if read() == SECRET:
        return f"she has read {below}/terms, below root's 0700 directory; the restore ended with {status}: {words}"


@case(*ONE, bug="S4621")
def user_waits_in_a_group_directory_below_a_private_one(c):
    return wait_below(c, lambda top: (folder(top + "/contracts", 0o700), folder(top + "/contracts/2027", 0o770, 0, STAFF)), "contracts/2027")


@case(*ONE, bug="S4621")
def only_the_nearest_gate_counts(c):
    build = lambda top: (folder(top + "/contracts", 0o700), folder(top + "/contracts/2027", 0o750, 0, STAFF), folder(top + "/contracts/2027/may", 0o755))
    return wait_below(c, build, "contracts/2027/may")


def judge_theft(top, path, outcome):
    if as_her(top, lambda: content(path))() == SECRET:
        return f"she reads his private file as {path}; the command ended with {outcome}"


@case(*ONE, bug="S4622")
def restore_of_one_directory_hands_over_another(c):
    """She asks for a restore of her directory, and gives its name to his."""
    top = volume(c, "show", 0o777)
    put(folder(top + "/hers", 0o755, HER, STAFF) + "/scene", b"x"), put(folder(top + "/his", 0o700, HIM, HIM) + "/terms", SECRET)
    url = backup(c)
    as_her(top, lambda: (os.rename("hers", "old"), os.rename("his", "hers")))()
    assert as_her(top, lambda: content("hers/terms"))() == "EACCES"
    where = ("/show/hers", "--only", "hers")
    return judge_theft(top, "hers/terms", command(c, "restore", url, *where, "--replace"))


@case(*ONE, bug="S4623")
def user_renames_the_directory_above(c):
    """Two shots of root's, each with a work directory of its artist."""
    top = volume(c, "show", 0o777)
    for shot, uid in (("shot1", HER), ("shot2", HIM)):
        folder(f"{top}/{shot}", 0o755), folder(f"{top}/{shot}/work", 0o700, uid, uid)
    put(top + "/shot2/work/terms", SECRET)
    url = backup(c)
    as_her(top, lambda: (os.rename("shot1", "old"), os.rename("shot2", "shot1")))()
    assert as_her(top, lambda: content("shot1/work/terms"))() == "EACCES"
    return judge_theft(top, "shot1/work/terms", command(c, "restore", url, "/show", "--replace"))


@case(*ONE, bug="S4623")
def parent_is_writable_only_at_the_target(c):
    top, source = volume(c, "show", 0o777), folder(os.path.dirname(c.dir) + "/source", 0o755)
    folder(source + "/hers", 0o755, HER, STAFF), put(folder(top + "/his", 0o700, HIM, HIM) + "/terms", SECRET)
    as_her(top, lambda: os.rename("his", "hers"))()
    return judge_theft(top, "hers/terms", command(c, "import", source, "/show", "--replace"))


@case(*ONE, bug="S4624")
def source_directory_is_swapped_during_an_import(c):
    """She keeps exchanging the names of her directory and of his, in the source. No --replace, and an empty target."""
    top, source = volume(c, "show", 0o755), folder(os.path.dirname(c.dir) + "/source", 0o777)
    folder(source + "/hers", 0o755, HER, STAFF), put(folder(source + "/his", 0o700, HIM, HIM) + "/terms", SECRET)
    assert as_her(source, lambda: content("his/terms"))() == "EACCES"

    def swap():
        while True:
            libc.renameat2(-100, b"hers", -100, b"his", 2), time.sleep(0.003)

    as_her(source, swap)
    stolen = []
    for run in range(20):
        status, _ = command(c, "import", source, f"/show/{run}")
        stolen += [status] * (SECRET in as_her(top, lambda: [content(f"{run}/{it}/terms") for it in ("hers", "his")])())
    if stolen:
        return f"she can read his private file in {len(stolen)} of 20 copies, whose imports ended with {stolen}"


@case(*ONE, bug="S4621")
def gate_has_an_acl(c):
    """Only he and root may enter. The mode's group bits show the ACL's mask."""
    def build(top):
        folder(top + "/contracts", 0o700, 0, STAFF), folder(top + "/contracts/2027", 0o755)
        subprocess.check_call(["setfacl", "-m", f"u:{HIM}:rx", top + "/contracts"])
    return wait_below(c, build, "contracts/2027")


@case(*ONE, bug="S4621")
def her_directory_inherits_the_gates_group(c):
    """She is not in that group."""
    def build(top):
        os.chown(top, 0, 7000), os.chmod(top, 0o3777)
        folder(top + "/contracts", 0o750, 0, 7000), folder(top + "/contracts/2027", 0o755)
    return wait_below(c, build, "contracts/2027")


@case(*ONE, bug="S4625")
def both_homes_have_the_same_subdirectories(c):
    top = volume(c, "show", 0o777)
    for name, uid in (("hers", HER), ("his", HIM)):
        folder(f"{top}/{name}", 0o700, uid, uid), folder(f"{top}/{name}/scenes", 0o755, uid, uid)
    put(top + "/his/scenes/terms", SECRET)
    url = backup(c)
    as_her(top, lambda: (os.rename("hers", "old"), os.rename("his", "hers")))()
    assert as_her(top, lambda: content("hers/scenes/terms"))() == "EACCES"
    return judge_theft(top, "hers/scenes/terms", command(c, "restore", url, "/show", "--replace"))


@case(*ONE, bug="W4626")
def copy_from_a_snapshot_stays_a_link_of_its_source(c):
    top = volume(c, "show", 0o755)
    put(folder(top + "/v1", 0o755) + "/cache", b"published")
    subprocess.check_call(["cp", "-al", top + "/v1", top + "/v2"]), must(c, "snapshot", "create", "show@final")
    outcome = command(c, "clone", "show@final/v1", "/show/v2", "--replace", "--checksum")
    put(top + "/v2/cache", b"work")
    if outcome[0] == 0 and get(top + "/v1/cache") != b"published":
        return f"a write to the copy has overwritten v1/cache, after {outcome}"


@case(*ONE, bug="W4626")
def copy_stays_a_link_of_another_file_of_its_source(c):
    """After the `cp -al`, `cp -p --backup` has given the source's file a new inode, and kept the old one."""
    top = volume(c, "show", 0o755)
    put(folder(top + "/v1", 0o755) + "/cache", b"published")
    subprocess.check_call(["cp", "-al", top + "/v1", top + "/v2"])
    os.rename(top + "/v1/cache", top + "/v1/cache.old"), shutil.copy2(top + "/v1/cache.old", top + "/v1/cache")
    outcome = command(c, "clone", "/show/v1", "/show/v2", "--replace", "--checksum")
    put(top + "/v2/cache", b"work")
    if outcome[0] == 0 and (hit := [it for it in os.listdir(top + "/v1") if get(f"{top}/v1/{it}") != b"published"]):
        return f"a write to the copy has overwritten {hit} of the source, after {outcome}"


@case(*ONE, bug="W4626")
def no_kind_of_copy_stays_a_link_of_its_source(c):
    """Each command runs twice, and must keep its own copies the second time, hard links among them."""
    top = volume(c, "show", 0o755)
    put(folder(folder(top + "/v1", 0o755) + "/sim", 0o755) + "/cache", b"published"), os.link(top + "/v1/sim/cache", top + "/v1/twin")
    url, files = backup(c), ("sim/cache", "twin")
    must(c, "snapshot", "create", "show@final")
    copies = {
        "restored": ("restore", url, "/show/restored", "--only", "v1"),
        "cloned": ("clone", "show@final/v1", "/show/cloned"),
        "lone": ("restore", url, "/show/lone/twin", "--only", "v1/twin"),
        "imported": ("import", top + "/v1", "/show/imported"),
    }
    for name, args in copies.items():
        subprocess.check_call(["cp", "-al", top + "/v1", f"{top}/{name}"])
        if name == "imported":
            for it in files:
                os.rename(f"{top}/v1/{it}", f"{top}/v1/{it}.old"), shutil.copy2(f"{top}/v1/{it}.old", f"{top}/v1/{it}")
        if (outcome := command(c, *args))[0] == 0 or "hard link of the source" not in outcome[1]:
            return f"without --replace, {args} gives {outcome}"
        must(c, *args, "--replace"), must(c, *args), put(f"{top}/{name}/twin", b"work")
        if hit := [it for it in glob.glob(top + "/v1/twin*") if get(it) != b"published"]:
            return f"a write to the copy has overwritten {hit}, after {args}"


@case(*ONE, bug="W4626")
def tree_that_is_put_back_in_its_place_keeps_its_hard_links(c):
    top = volume(c, "show", 0o755)
    put(folder(top + "/v1", 0o755) + "/cache", b"published"), subprocess.check_call(["cp", "-al", top + "/v1", top + "/v2"])
    url = backup(c)
    must(c, "snapshot", "create", "show@final")
    for args in ("restore", url, "/show"), ("restore", url, "/show/v1/cache", "--only", "v1/cache"), ("clone", "show@final/v1", "/show/v1"):
        must(c, *args), must(c, *args, "--replace")
        if not os.path.samefile(top + "/v1/cache", top + "/v2/cache"):
            return f"{args} has parted the two names"


@case(*ONE, bug="W4626")
def hard_links_in_what_is_left_out_fail_no_copy(c):
    top = volume(c, "show", 0o755)
    put(folder(top + "/v1", 0o755) + "/cache", b"published"), folder(top + "/v1/old", 0o755)
    must(c, "clone", "/show/v1", "/show/v2", "--exclude", "old")
    subprocess.check_call(["cp", "-al", top + "/v2", top + "/v1/old/monday"])
    for args in ("clone", "/show/v1", "/show/v2", "--exclude", "old"), ("import", top + "/v1", "/show/v2", "--exclude", "old/"):
        if (outcome := command(c, *args))[0] != 0:
            return f"{args} gives {outcome}"


@case(*ONE, bug="W4627", promise="N105")
def events_behind_a_link_to_another_volume(c):
    must(c, "volume", "create", "/show", "--events", "1d"), must(c, "volume", "create", "/lib", "--events", "1d")
    put(folder(c.a + "/lib/a", 0o755) + "/tree", b"x"), os.unlink(c.a + "/lib/a/tree")
    os.symlink("../lib/a", c.a + "/show/assets")
    status, words = command(c, "events", "/show/assets/", "--only", "remove", "--json")
    if status != 0 or "/a/tree" not in words:
        return f"it ends with {status}, and without the removal: {words}"
    status, words = command(c, "events", "/show/assets/tree", "--only", "remove")
    assert status == 1 and "/lib/a/tree" in words, words


@case(*ONE, bug="W4628")
def source_changes_through_a_mapping(c):
    """A simulation keeps a counter at both ends of its cache. They never differ by more than one."""
    volume(c, "show", 0o755)
    put(path := folder(os.path.dirname(c.dir) + "/source", 0o755) + "/cache", bytes(40 << 20))
    fd = os.open(path, os.O_RDWR)
    mapped = mmap.mmap(fd, 0)

    def count():
        for number in range(1, 10**8):
            word = b"%08d" % number
            mapped[:8] = mapped[-8:] = word
            time.sleep(0.002)

    background(count), time.sleep(0.2)
    status, words = command(c, "import", os.path.dirname(path), "/show")
    if status == 0 and abs(int((copy := get(c.a + "/show/cache"))[:8]) - int(copy[-8:])) > 1:
        return f"the copy begins with {copy[:8]} and ends with {copy[-8:]}: {words}"


@case(*ONE, bug="S4624")
def source_directory_is_swapped_during_a_clone(c):
    """She has filled the parent with more names than a clone remembers."""
    top, local = volume(c, "show", 0o755), folder(os.path.dirname(c.dir) + "/source", 0o777)
    for number in range(6000):
        os.close(os.open(f"{local}/{number}", os.O_CREAT))
    must(c, "import", local, "/show/source")
    source, pairs = top + "/source", [(f"hers{it}", f"his{it}") for it in range(20)]
    for hers, his in pairs:
        folder(f"{source}/{hers}", 0o755, HER, STAFF), put(folder(f"{source}/{his}", 0o700, HIM, HIM) + "/terms", SECRET)

    def swap():
        while True:
            [libc.renameat2(-100, hers.encode(), -100, his.encode(), 2) for hers, his in pairs], time.sleep(0.02)

    as_her(source, swap)
    for run in range(3):
        status, words = command(c, "clone", "/show/source", f"/show/{run}")
        if SECRET in as_her(top, lambda: [content(f"{run}/{it}/terms") for pair in pairs for it in pair])():
            return f"she can read his private file in clone {run}, which ended with {status}: {words[:200]}"


def restart(c):
    must(c, "down", c.dir), must(c, "up", c.dir)


@case(*ONE, "--gateways", "1", bug="W4629")
def checksum_believes_the_gateways_memory(c):
    top, data = volume(c, "show", 0o755), os.urandom(3_000_000)
    put(top + "/frame", data)
    url = backup(c)
    [block] = [it for it in glob.glob(c.dir + "/store/data/*/*") if os.path.getsize(it) > 2_000_000]
    os.unlink(block)
    outcome = command(c, "restore", url, "/show", "--replace", "--checksum")
    restart(c)
    if outcome[0] == 0 and (now := content(top + "/frame")) != data:
        return f"the file gives {now[:20]}, after {outcome}"


@case(*ONE, bug="P4630", promise="none")
def mount_keeps_the_name_by_which_an_older_release_limited_it(c):
    point = folder(c.dir + "/mnt/film", 0o755) + "/"
    mount = begin(c, "mount", address_of(c), point)
    try:
        assert wait_until(lambda: os.path.ismount(point), 60)
        os.listdir(point)
        if f"{os.uname().nodename}:{point}" not in (words := must(c, "clients")):
            return f"the mount's name has lost its last slash: {words}"
    finally:
        mount.kill(), mount.wait()
