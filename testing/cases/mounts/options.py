"""What a person types on the command line or in fstab, and what mount(8) makes of it."""
import json, os, signal, subprocess
from harness import BATON, case, error_of, get, put, run
from helpers.stores import mount, servers

PROMISE = "N99"
ALONE = ("--servers", "1", "--mounts", "0")


def flags_of(path):
    return subprocess.check_output(["findmnt", "-no", "OPTIONS", path], text=True).strip().split(",")


def install_the_package(c):
    """Over this case's own /usr and /etc. Returns where it is unpacked."""
    os.mkdir(top := c.small + "/package")
    package = subprocess.check_output(["packaging/build-deb", BATON, top], text=True).strip()
    subprocess.check_call(["dpkg-deb", "--raw-extract", package, root := top + "/root"])
    os.rename(root + "/sbin", root + "/usr/sbin")
    for folder in ("/usr", "/etc"):
        os.mkdir(work := f"{top}{folder}")
        layers = f"lowerdir={folder},upperdir={root}{folder},workdir={work}"
        subprocess.check_call(["mount", "-t", "overlay", "-o", layers, "none", folder])
    return root


def mount_by_its_type(c, name, options):
    """As fstab does. Returns its path, or None if that fails."""
    os.makedirs(path := f"{c.dir}/mnt/{name}")
    return None if run("mount", "-t", "baton", servers(c)[0], path, "-o", f"{options},log={c.dir}/log/{name}.log") else path


@case("--mounts", "1", bug="W208", promise="N33")
def path_after_the_servers_is_ignored(c):
    """As one writes it for CephFS or NFS. To refuse that is right too."""
    os.makedirs(c.a + "/shows/alpha")
    if (node := mount(c, "node", ",".join(servers(c)) + ":/shows")) and os.listdir(node) != ["alpha"]:
        return f"SERVERS:/shows mounted the whole file system, which holds {os.listdir(node)}"


@case("--servers", "1", "--mounts", "1", bug="W208", promise="N33")
def malformed_address_is_skipped_if_another_answers(c):
    good = servers(c)[0]
    assert run(BATON, "status", "--cluster", f"{good},127.0.0.1:1") == 0, "a server that is down is no mistake"
    for number, bad in enumerate(["", "127.0.0.1", "127.0.0.1:", "127.0.0.1:74200", "127.0.0.1:1/shows", "127.0.0.1 :1"]):
        for command in (["status"], ["where", "/"], ["where", c.a], ["fsck"]):
            if run(BATON, *command, "--cluster", f"{good},{bad}") == 0:
                return f"`baton {command[0]}` took the address {bad!r}"
        if mount(c, f"node-{number}", f"{bad},{good}"):
            return f"a mount took the address {bad!r}"


@case(*ALONE, bug="W208", promise="none")
def server_advertises_what_nobody_can_dial(c):
    for command in ("server", "gateway"):
        for bad in ("127.0.0.1", "127.0.0.1:0", "127.0.0.1:1:/shows"):
            if run(BATON, command, c.dir + "/store", "--name", "new", "--listen", "127.0.0.1:0", "--advertise", bad, seconds=10) in (0, 124):
                return f"a {command} told everybody to find it at {bad}"


@case(*ALONE, bug="W208", promise="N61")
def write_lease_of_a_month(c):
    for number, leases in enumerate(["--write-lease 1M", "--write-lease 30days", "--read-lease 1h --write-lease 2h"]):
        if run(BATON, "format", "--without-keepers", f"{c.dir}/other-{number}", *leases.split()) == 0:
            return f"format took {leases}, which cannot be changed"
    assert run(BATON, "format", "--without-keepers", c.dir + "/other", "--write-lease", "1m") == 0


@case("--servers", "1", "--mounts", "1", bug="W208")
def later_option_does_not_undo_an_earlier_one(c):
    pairs = [("suid", "nosuid"), ("dev", "nodev"), ("rw", "ro"), ("exec", "noexec"), ("async", "sync"), ("symfollow", "nosymfollow")]
    for step in (1, -1):
        options = ",".join(option for pair in pairs for option in pair[::step])
        assert (node := mount(c, f"node{step}", servers(c)[0], "-o", options)), f"-o {options} is refused"
        for _, flag in pairs:
            if (flag in flags_of(node)) != (step == 1):
                return f"-o {options} gave a mount with {flags_of(node)}"


@case(*ALONE, small="1G", bug="E201")
def usual_fstab_options_are_refused(c):
    install_the_package(c)
    usual = "allow_other default_permissions lazytime strictatime sync nosymfollow dirsync comment=farm X-mount.mkdir defaults,_netdev,nofail"
    for number, option in enumerate(usual.split()):
        if not (node := mount_by_its_type(c, str(number), option)) or not os.path.ismount(node):
            return f"-o {option} is refused"
        assert run("umount", node) == 0
    assert not mount_by_its_type(c, "mistyped", "sync_clsoe")
    if run("mount", "--fake", "-t", "baton", servers(c)[0], node) or os.path.ismount(node):
        return "`mount --fake` failed, or mounted"


@case("--servers", "1", "--mounts", "1", "--write-lease", "6s", "--mount-options", "buffer_names", bug="E201", promise="N84")
def sync_and_nosymfollow_are_taken_and_not_obeyed(c):
    put(c.a + "/target", b""), os.symlink("target", c.a + "/link")
    assert (node := mount(c, "node", servers(c)[0], "-o", "sync,nosymfollow,buffer_names")), "they are refused"
    if error_of(os.stat, node + "/link") != "ELOOP":
        return "a mount with nosymfollow followed a link"
    os.mkdir(node + "/shot")
    for name, flags in (("written", os.O_WRONLY), ("updated", os.O_RDWR), ("appended", os.O_WRONLY | os.O_APPEND)):
        os.write(os.open(f"{node}/shot/{name}", flags | os.O_CREAT), b"frame")
    os.mkdir(node + "/shot/last")
    c.signal("mount-node", signal.SIGKILL)
    if len(os.listdir(c.a + "/shot")) != 4 or any(get(f"{c.a}/shot/{it}") != b"frame" for it in ("written", "updated", "appended")):
        return "a mount with `sync` died, and lost changes that had returned"


@case(*ALONE, small="1m", bug="E202", promise="none")
def background_mount_keeps_its_callers_directory_busy(c):
    os.makedirs(path := c.dir + "/mnt/node")
    relative = ["../cluster/mnt/node", "--cache-dir", "../cache", "--file-handles", "../handles", "--log", "../cluster/log/node.log"]
    subprocess.run([BATON, "mount", servers(c)[0], "--background", *relative], cwd=c.small, check=True)
    if run("umount", c.small):
        return "the disk on which `mount` was typed cannot be unmounted"
    put(path + "/frame", b"x" * 1_000_000), run("umount", path)
    if not {"cache", "handles"} <= set(os.listdir(os.path.dirname(c.dir))):
        return "relative paths were not taken from where `mount` was typed"


@case(*ALONE, small="1G", bug="E203", promise="none")
def updatedb_walks_the_file_system(c):
    root = install_the_package(c)
    assert (node := mount_by_its_type(c, "node", "defaults"))
    kind = subprocess.check_output(["findmnt", "-no", "FSTYPE", node], text=True).strip()
    # The second is for a locate that is installed after us.
    for step, before, others in (("configure", b'# PRUNEFS="a"\nPRUNEFS="NFS afs"\n', ["NFS", "afs"]), ("triggered", b'PRUNEPATHS="/tmp"', [])):
        put("/etc/updatedb.conf", before)
        for _ in range(2):
            assert run("unshare", "-m", "sh", "-c", f"mount -t tmpfs none /run && {root}/DEBIAN/postinst {step}") == 0
        pruned = subprocess.check_output(["sh", "-c", ". /etc/updatedb.conf; echo $PRUNEFS"], text=True).split()
        if pruned != [kind, *others]:
            return f"after `postinst {step}`, updatedb leaves out {pruned}, and the mount is a {kind}"


@case(*ALONE, "--tls", small="1G", bug="W108")
def remount_with_another_credential_changes_nothing(c):
    install_the_package(c)
    for role in ("read-write", "read-only"):
        assert c.baton("credential", "issue", c.dir, role, "--role", role, "--output", f"{c.dir}/{role}.pem") == 0
    assert (path := mount_by_its_type(c, "node", f"credential={c.dir}/read-write.pem"))
    put(path + "/before", b"x")
    if run("mount", "-o", f"remount,credential={c.dir}/read-only.pem", path) == 0 and not error_of(put, path + "/after", b"x"):
        return "a remount with a read-only credential succeeded, and the mount still writes with the old one"
    for options in ("remount", "remount,sync_close", "remount,ro,cache_size=1GiB", "remount,dirsync", "remount,sync"):
        if run("mount", "-o", options, path) == 0:
            return f"-o {options} succeeded, though the mount's process never hears of it"
    for option, error in (("ro", "EROFS"), ("rw", None)):
        if run("mount", "-o", "remount," + option, path) or error_of(put, path + "/after", b"x") != error:
            return f"-o remount,{option}, which Linux obeys by itself, did not work"
    put("/etc/fstab", f"{servers(c)[0]} {path} baton credential={c.dir}/read-only.pem 0 0\n".encode())
    if run("mount", "-o", "remount", path) == 0:
        return "a remount succeeded after fstab had been given another credential"
    run("umount", path)


@case(*ALONE, small="1G", bug="W108")
def remount_without_the_package_changes_nothing(c):
    for folder in ("upper", "work"):
        os.mkdir(f"{c.small}/{folder}")
    assert run("mount", "-t", "overlay", "-o", f"lowerdir=/sbin,upperdir={c.small}/upper,workdir={c.small}/work", "none", "/sbin") == 0
    assert run("sh", "-c", "rm -f /sbin/mount.*baton /sbin/fs.d/mount.*baton && scripts/setup run") == 0
    os.mkdir(c.dir + "/mnt")
    assert (path := mount(c, "node", servers(c)[0]))
    before = flags_of(path)
    for fstab in ("", f"{servers(c)[0]} {path} baton defaults 0 0\n"):
        put(table := c.small + "/fstab", fstab.encode())
        for options in ("credential=/other.pem", "sync_close", "ro,cache_size=1GiB", "dirsync", "sync"):
            if run("mount", "--fstab", table, "-o", "remount," + options, path) == 0 or flags_of(path) != before:
                return f"-o remount,{options} succeeded, though the mount's process never hears of it"
        for option in ("ro", "rw"):
            if run("mount", "--fstab", table, "-o", "remount," + option, path) or flags_of(path) != [option, *before[1:]]:
                return f"after -o remount,{option} a mount with {before} has {flags_of(path)}"


@case(*ALONE, small="1G", bug="W108")
def remount_changes_flags_that_it_was_not_given(c):
    """`mount` takes the other options from Linux, or from fstab if that names the mount."""
    install_the_package(c)
    for number, (options, in_fstab) in enumerate([("defaults", False), ("allow_suid,allow_dev,sync", False), ("defaults", True), ("noexec,sync", True)]):
        assert (path := mount_by_its_type(c, str(number), options))
        put("/etc/fstab", f"{servers(c)[0]} {path} baton {options} 0 0\n".encode() * in_fstab)
        before = flags_of(path)
        if ("nosuid" in before) == ("suid" in options):
            return f"-o {options} gave a mount with {before}"
        if run("mount", "-o", "remount,ro", path) or flags_of(path) != ["ro", *before[1:]]:
            return f"after -o remount,ro a mount with {before} has {flags_of(path)}"
        run("umount", path)


@case(*ALONE, "--tls", bug="W108")
def second_mount_with_another_credential_from_a_pipe(c):
    os.makedirs(path := c.dir + "/mnt/node")

    def mounts(name):
        pem = f"{c.dir}/{name}.pem"
        assert os.path.exists(pem) or c.baton("credential", "issue", c.dir, "farm", "--role", "read-write", "--output", pem) == 0
        command = [BATON, "mount", "--background", servers(c)[0], path, "--log", c.dir + "/log/node.log"]
        return run("bash", "-c", f'exec "$@" --credential <(cat {pem})', "-", *command) == 0

    assert mounts("old") and mounts("old")
    if mounts("new"):
        return "a second mount with another credential from a pipe succeeded, and changed nothing"


@case("--servers", "2", "--mounts", "1", bug="W95", promise="N47")
def path_that_climbs_from_a_link_names_another_directory(c):
    """The link is the root itself, so `..` leaves the mount and the path comes back to `shot`."""
    os.mkdir(c.a + "/shot"), os.makedirs(c.a + "/0/shot"), os.symlink(".", c.a + "/here")
    assert c.baton("pin", "/shot", "--to", "server-1") == 0
    said = subprocess.run([BATON, "where", "--json", c.a + "/here/../0/shot"], capture_output=True)
    if said.returncode or json.loads(said.stdout)["server"] != "server-1":
        return f"`baton where` answered for another directory than Linux reaches by that path: {said.stdout + said.stderr}"


@case("--servers", "1", "--mounts", "1", bug="W108", fails="always")
def remount_without_a_helper_succeeds_and_changes_nothing(c):
    if run("mount", "--internal-only", "-o", "remount,credential=/absent", c.a) == 0:
        return "a remount with a credential that does not exist succeeded"


@case("--servers", "1", "--mounts", "1", bug="H1102", promise="none")
def df_of_local_disks_waits_for_a_stuck_mount(c):
    if f" {c.a}\n".encode() in subprocess.check_output(["df", "--local", "--type", "fuseblk.baton", "--type", "tmpfs"]):
        return "`df -l` takes the mount for a local disk, and so asks it"
