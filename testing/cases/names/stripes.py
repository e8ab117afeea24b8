"""Directories whose names are on several servers."""
import ctypes, json, os, random, signal, stat, struct, subprocess
from harness import case, error_of, get, libc, put
from helpers.commands import beside, command, must
from helpers.lab import wait_for

PROMISE = "N111"


def servers_of(c, path):
    return set(json.loads(must(c, "where", path, "--json"))["stripes"])


def crowded(c, shot="/show/shot"):
    """A new `frames` as each mount has it, empty, whose stripes a crowd of two has had dealt to all servers."""
    if not os.path.exists(c.a + "/show"):
        must(c, "stripe", "/", "--names", "frames,logs")
        must(c, "volume", "create", "/show")
    os.makedirs(c.a + shot + "/frames")
    a, b = c.a + shot + "/frames", c.b + shot + "/frames"

    def is_dealt():
        for number in range(100, 200):
            put(f"{(a, b)[number % 2]}/{number}", b"")
        for name in os.listdir(a):
            os.unlink(f"{a}/{name}")
        return len(servers_of(c, shot + "/frames")) == 3

    assert wait_for(is_dealt, 60), "its stripes stay together"
    return a, b


def picture(top):
    """All that a program can see of a tree, but for times and numbers."""
    def of(path):
        it = os.lstat(path)
        return it.st_mode, it.st_gid, os.listxattr(path), *([it.st_nlink, get(path)] if stat.S_ISREG(it.st_mode) else [picture(path)])

    names = {name: of(f"{top}/{name}") for name in os.listdir(top)}
    counted = os.stat(top).st_nlink - 2 - sum(stat.S_ISDIR(it[0]) for it in names.values())
    return names, counted if os.stat(top).st_nlink > 1 else 0


@case(bug="R1800")
def striped_directory_acts_as_a_local_one(c):
    mounts, local, dice = crowded(c), beside(c, "local"), random.Random(1)

    def place():
        return "/".join(f"n{dice.randrange(6)}" for _ in range(dice.choice([1, 1, 1, 2])))

    calls = [lambda x, _: put(x, b"x"), lambda x, _: os.mkdir(x), lambda x, _: os.unlink(x), lambda x, _: os.rmdir(x), os.rename, os.rename, os.link]
    for step in range(300):
        call, x, y, (mine, other) = dice.choice(calls), place(), place(), dice.sample(mounts, 2)
        names, before = set(os.listdir(other)), os.stat(other)
        got, expected = (error_of(call, f"{top}/{x}", f"{top}/{y}") for top in (mine, local))
        if got != expected or picture(other) != picture(local) or picture(mine) != picture(local):
            return f"step {step} on {x} and {y} gave {got} for {expected}, and left {picture(other)} for {picture(local)}"
        after = os.stat(other)
        if names != set(os.listdir(other)) and not (after.st_mtime_ns > before.st_mtime_ns and after.st_ctime_ns > before.st_ctime_ns):
            return f"step {step} changed its names, and not its times"
    if (verdict := command(c, "fsck"))[0]:
        return verdict[1]


@case(bug="R1800")
def striped_directory_is_changed_and_removed_whole(c):
    a, b = crowded(c)
    acl = struct.pack("<I" + "HHI" * 5, 2, 1, 7, 0, 2, 6, 1234, 4, 5, 0, 0x10, 7, 0, 0x20, 0, 0)
    os.stat(b), os.chown(a, 0, 77), os.chmod(a, 0o2750), os.setxattr(a, "system.posix_acl_default", acl)
    for number in range(16):
        put(path := f"{b}/{number}", b"")
        if os.stat(path).st_gid != 77 or "system.posix_acl_access" not in os.listxattr(path):
            return f"{path} has not inherited the group and the ACL"
    os.utime(a, ns=(5, 7))
    if (seen := os.stat(b)).st_mtime_ns != 7 or seen.st_mode != 0o42750:
        return f"it shows {seen}"
    must(c, "move", "/show/shot/frames", "--to", "server-2")
    if (servers := servers_of(c, "/show/shot/frames")) != {"server-2"}:
        return f"after its move, its stripes are on {servers}"
    os.rename(a, a := c.a + "/show/moved")
    for number in range(16):
        if (error := error_of(os.rmdir, a)) != "ENOTEMPTY":
            return f"with {16 - number} files left, rmdir gives {error}"
        os.unlink(f"{c.b}/show/moved/{number}")
    inside = os.open(c.b + "/show/moved", os.O_RDONLY)
    os.rmdir(a)
    errors = {error_of(lambda it: os.mkdir(it, dir_fd=inside), str(number)) for number in range(16)}
    if errors != {"ENOENT"} or os.fstat(inside).st_nlink:
        return f"once it is removed, mkdir in it gives {errors}, and it has {os.fstat(inside).st_nlink} links"
    if (files := json.loads(must(c, "volume", "list", "--json"))["volumes"][0]["files"]) != 1:
        return f"the volume is charged for {files} files, and has one directory"


@case(bug="R1800", promise="D41")
def listing_of_stripes_resumes_through_changes_and_a_takeover(c):
    a, b = crowded(c)
    source = beside(c, "source")
    for number in range(6000):
        open(f"{source}/frame.{number:04}.exr", "w").close()
    must(c, "import", source, "/show/shot/frames")
    libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
    libc.telldir.restype, seen, position = ctypes.c_long, [], 0
    for turn in range(100):
        stream = ctypes.c_void_p(libc.opendir((a, b)[turn % 2].encode()))
        libc.seekdir(stream, ctypes.c_long(position))
        page = [ctypes.string_at(it + 19).decode() for _ in range(700) if (it := libc.readdir(stream))]
        seen, position = seen + page, libc.telldir(stream)
        libc.closedir(stream)
        if not page:
            break
        put(f"{a}/new{turn}", b"")
        if turn == 3:
            c.signal("server-1", signal.SIGKILL)
    if sorted(it for it in seen if it.startswith("frame")) != sorted(os.listdir(source)):
        return f"it gave {len(seen)} names, of which {len(set(seen))} differ"


@case(bug="R1800")
def tools_see_through_stripes(c):
    (a, _), vault = crowded(c), beside(c, "vault")
    os.makedirs(a + "/v1/logs")
    for number in range(20):
        put(f"{a}/{number}", b"old"), put(f"{a}/v1/logs/{number}", b"log")
    os.link(a + "/0", a + "/100"), os.link(a + "/0", a + "/101")
    must(c, "snapshot", "create", "show@one"), must(c, "mirror", "show", vault)
    old, times = picture(a), os.stat(a).st_mtime_ns
    put(a + "/0", b"new"), os.unlink(a + "/1"), os.rename(a + "/2", a + "/333"), put(a + "/v1/logs/4", b"new")
    must(c, "snapshot", "create", "show@two"), must(c, "mirror", "show", vault)

    kept = c.b + "/show/.snapshot/one/shot/frames"
    if picture(kept) != old or os.stat(kept).st_mtime_ns != times:
        return f"the snapshot has {picture(kept)}"
    told = must(c, "changes", "show", "--from", "@one", "--to", "@two").split()
    paths = sorted(it.rstrip("/").removeprefix("shot/frames") for it in told[1::2])
    if paths != ["", "/0", "/1", "/100", "/101", "/2", "/333", "/v1/logs/4"]:
        return f"the changes are {told}"
    if not get(vault + "/mirror+").startswith(b"batonfs mirror\n\2\0"):
        return "the mirror has a version whose readers would restore empty directories"
    must(c, "restore", vault, "/again")
    again = c.b + "/again/shot/frames"
    if picture(again) != picture(a) or os.stat(again).st_mtime_ns != os.stat(a).st_mtime_ns:
        return f"the restore has {picture(again)}"
    assert servers_of(c, "/again/shot/frames")

    subprocess.run(["cp", "-r", c.a + "/show/shot", source := beside(c, "source") + "/shot"], check=True)
    must(c, "import", source, "/show/copy"), must(c, "import", source, "/show/copy")
    if picture(c.b + "/show/copy") != picture(source) or not servers_of(c, "/show/copy/frames"):
        return f"the import has {picture(c.b + '/show/copy')}"
    if (counted := json.loads(must(c, "du", "/show/copy", "--json")))["files"] != 41:
        return f"du says {counted}"
    must(c, "clone", "/show/shot", "/show/clone")
    if picture(c.b + "/show/clone") != picture(c.b + "/show/shot"):
        return f"the clone has {picture(c.b + '/show/clone')}"
    must(c, "rm", "/show/shot"), must(c, "rm", "/show/clone")
    if os.listdir(c.b + "/show") != ["copy"] or command(c, "fsck")[0]:
        return f"rm has left {os.listdir(c.b + '/show')}: {command(c, 'fsck')}"


@case(bug="R1800", promise="N105")
def events_name_the_striped_directory(c):
    a, _ = crowded(c)
    put(a + "/old", b"")
    must(c, "volume", "set", "/show", "--events", "1d")
    os.chmod(a, 0o700), os.mkdir(a + "/v1"), put(a + "/v1/new", b"x"), put(a + "/old", b"x"), os.rename(a + "/v1", a + "/v2")
    paths = {f"/show/shot/frames/{it}" for it in ("v1", "v1/new", "old", "v2")}
    if not wait_for(lambda: {it.rstrip("/") for it in must(c, "events", "/show", "--since", "1h").split() if it.startswith("/show/")} == paths, 30):
        return must(c, "events", "/show", "--since", "1h")
