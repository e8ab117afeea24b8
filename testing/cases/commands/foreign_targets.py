"""Root copies a tree to a place where an ordinary user has prepared something. She gains nothing by it."""
import fcntl, os, shutil, struct, subprocess
from harness import case, error_of, get, put
from helpers.commands import beside, command, content, must
from helpers.users import ARTIST, OTHER, Turns, as_user

PROMISE = "N37"
ALONE = ("--servers", "1", "--mounts", "1")
SECRET = os.urandom(100_000)
CAPABILITY = ("security.capability", struct.pack("<5I", 0x02000001, 1 << 7, 0, 0, 0))


def show(c, mode=0o1777):
    """A source, and a volume that is like it. All users may make files in both."""
    os.chmod(source := beside(c, "source"), mode), must(c, "volume", "create", "/show", "--mode", f"{mode:o}")
    return source, c.a + "/show"


def unfinished_draft(c, source, top):
    """The name of the draft that an import leaves when it meets a quota."""
    must(c, "volume", "set", "/show", "--quota", "20KB")
    assert command(c, "import", source, "/show")[0] == 1
    must(c, "volume", "set", "/show", "--quota", "none")
    [name] = [it for it in os.listdir(top) if it.startswith(".baton-import-")]
    return name


def forge_a_draft(c, disguise):
    source, top = show(c)
    put(source + "/budget", SECRET), os.chmod(source + "/budget", 0o600)
    os.unlink(f"{top}/{(name := unfinished_draft(c, source, top))}")
    turns = Turns()

    def artist():
        fcntl.flock(fd := os.open(name, os.O_RDWR | os.O_CREAT, 0), fcntl.LOCK_EX)
        turns.let_root_act(), fcntl.flock(fd, fcntl.LOCK_UN), turns.let_root_act()
        has_read = os.pread(fd, len(SECRET), 0) == SECRET
        error_of(os.pwrite, fd, b"hers", 0), error_of(os.fsync, fd)
        return has_read

    has_read = as_user(ARTIST, top, artist)
    turns.meanwhile(lambda: disguise(f"{top}/{name}")), turns.meanwhile(lambda: must(c, "import", source, "/show"))
    if has_read() or get(top + "/budget") != SECRET:
        return "a user has read or changed root's private file, by a descriptor from before the import"


@case(*ALONE, bug="S3801")
def user_makes_the_draft_of_a_private_file(c):
    return forge_a_draft(c, lambda path: None)


@case(*ALONE, bug="S3801")
def user_has_a_closed_file_of_root_open_under_the_name_of_a_draft(c):
    """An admin has taken the file from her."""
    return forge_a_draft(c, lambda path: os.chown(path, 0, 0))


@case(*ALONE, bug="S3801")
def owner_opens_the_draft_of_a_program_that_runs_as_another_group(c):
    source, top = show(c)
    put(source + "/tool", SECRET), os.chown(source + "/tool", ARTIST, OTHER), os.chmod(source + "/tool", 0o2755)
    name = unfinished_draft(c, source, top)
    if not as_user(ARTIST, top, lambda: error_of(os.chmod, name, 0o600))():
        return "she can open the file that is to get a setgid bit which she could not give it"
    must(c, "import", source, "/show")
    it = os.stat(top + "/tool")
    assert (it.st_uid, it.st_gid, it.st_mode, os.listxattr(top + "/tool"), os.listdir(top)) == (ARTIST, OTHER, 0o102755, [], ["tool"])


@case(*ALONE, bug="S3802")
def users_bytes_get_the_owner_or_the_powers_of_their_namesake(c):
    source, top = show(c)
    kinds = {"root": (0, 0, 0o755), "group": (ARTIST, OTHER, 0o755), "setuid": (ARTIST, ARTIST, 0o4755), "capable": (ARTIST, ARTIST, 0o755)}
    for name, (uid, gid, mode) in kinds.items():
        put(path := f"{source}/{name}", SECRET), os.chown(path, uid, gid), os.chmod(path, mode), os.utime(path, (1e9, 1e9))
    os.setxattr(source + "/capable", *CAPABILITY)
    as_user(ARTIST, top, lambda: [(put(it, bytes(len(SECRET))), os.utime(it, (1e9, 1e9))) for it in kinds])()
    must(c, "import", source, "/show", "--replace")
    if hers := [it for it in kinds if get(f"{top}/{it}") != SECRET]:
        return f"{hers} have got their source's attributes, and kept the user's bytes"


def private_directory(source, below=""):
    os.mkdir(source + "/contracts", 0o700), below and os.mkdir(f"{source}/contracts/{below}", 0o755)
    put(f"{source}/contracts/{below}/terms", SECRET)


@case(*ALONE, bug="S3813")
def private_files_are_put_into_a_users_directory(c):
    source, top = show(c)
    private_directory(source), as_user(ARTIST, top, lambda: (os.mkdir("contracts"), put("contracts/hers", b"")))()
    for arguments in ((source, "/show"), (source + "/contracts", "/show/contracts")):
        status, words = command(c, "import", *arguments)
        if status != 1 or os.path.exists(top + "/contracts/terms"):
            return f"her directory has {os.listdir(top + '/contracts')}, and the import ended with {status}: {words}"


@case(*ALONE, bug="S3813")
def directory_is_filled_before_it_is_made_private(c):
    """A quota stops the import in that directory."""
    source, top = show(c)
    private_directory(source), as_user(ARTIST, top, lambda: os.mkdir("contracts"))()
    must(c, "volume", "set", "/show", "--quota", "20KB")
    assert command(c, "import", source, "/show", "--replace")[0] == 1 and os.listdir(top + "/contracts")
    if not as_user(ARTIST, top, lambda: error_of(os.listdir, "contracts"))():
        return "the import has begun to fill a directory that the user can still read"
    must(c, "volume", "set", "/show", "--quota", "none"), must(c, "import", source, "/show", "--replace")
    assert get(top + "/contracts/terms") == SECRET


@case(*ALONE, bug="S3813")
def user_waits_below_a_directory_that_is_made_private(c):
    source, top = show(c)
    private_directory(source, "2027")
    turns = Turns()

    def artist():
        os.makedirs("contracts/2027"), os.chdir("contracts/2027"), turns.let_root_act()
        return content("terms")

    read = as_user(ARTIST, top, artist)
    turns.meanwhile(lambda: [command(c, "import", source, "/show", "--replace") for _ in range(2)])
    if read() == SECRET:
        return "she has read a file of root's private tree from her working directory"
    shutil.rmtree(top + "/contracts/2027"), must(c, "import", source, "/show", "--replace")


@case(*ALONE, bug="S4421")
def user_gives_the_name_of_her_directory_to_a_private_one(c):
    source, top = show(c, 0o777)
    os.mkdir(source + "/hers"), os.chown(source + "/hers", ARTIST, ARTIST), os.mkdir(source + "/public")
    for name in ("one", "two"):
        os.mkdir(path := f"{top}/{name}", 0o700), put(path + "/terms", SECRET), os.chown(path, OTHER, OTHER)
    as_user(ARTIST, top, lambda: (os.rename("one", "hers"), os.rename("two", "public")))()
    status, words = command(c, "import", source, "/show", "--replace")
    if read := as_user(ARTIST, top, lambda: [it for it in ("hers", "public") if content(it + "/terms") == SECRET])():
        return f"she can read another user's private file in {read}, and the import ended with {status}: {words}"
    assert status == 1, words


@case(*ALONE, bug="W3309")
def copy_stays_a_hard_link_of_its_source(c):
    """Each was begun with `cp -al`, and lacks a name that must not become a link of the source either."""
    _, top = show(c)
    for verb in ("clone", "import"):
        os.mkdir(source := f"{top}/{verb}"), put(source + "/cache", SECRET), put(source + "/small", b"small"), os.link(source + "/cache", source + "/again")
        subprocess.check_call(["cp", "-al", source, copy := source + "-copy"]), os.unlink(copy + "/again")
        status, words = command(c, verb, source, copy)
        if status != 1 or os.path.samefile(source + "/again", copy + "/again"):
            return f"{verb} takes hard links of its source for copies, and ends with {status}: {words}"
        must(c, verb, source, copy, "--replace")
        if shared := [it for it in os.listdir(source) if os.path.samefile(f"{source}/{it}", f"{copy}/{it}")]:
            return f"after {verb} --replace, {shared} are hard links of their source"
        assert os.path.samefile(copy + "/cache", copy + "/again") and get(copy + "/cache") == SECRET
