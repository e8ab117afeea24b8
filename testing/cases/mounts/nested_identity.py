"""Restarts of a mount with others in it. Each must come back as the same inode on the same inode, and no other may go."""
import os, signal, subprocess, time
from harness import case, error_of, get, put, run
from helpers.commands import beside
from helpers.links import await_broken_links
from helpers.locks import mount_again
from helpers.processes import wait_until

PROMISE = "N109"
ONE_SERVER = ("--servers", "1")
# A mount that has been idle for so long is told of no change, and asks for each name again.
LEASES_LAPSE = 10


def sh(script, *words):
    assert run("sh", "-ec", script, *words) == 0, script


def end(c, how=signal.SIGKILL):
    c.signal("mount-0", how)
    assert wait_until(lambda: not c.is_running("mount-0"), 120)


def restart(c, how=signal.SIGKILL):
    end(c, how), mount_again(c)


def seen(path):
    return error_of(get, path) or get(path)


def points():
    return [line.split()[4] for line in get("/proc/self/mountinfo").decode().splitlines()]


def await_inodes(c, point):
    """The mount notes them a moment after the table has changed. A release that notes none gets ten seconds."""
    device = os.stat(c.a).st_dev
    note = f"/run/baton/{os.major(device)}:{os.minor(device)}.inner"
    wait_until(lambda: any(point.encode() in line and after.startswith(b"={") for lines in [get(note).splitlines()] for line, after in zip(lines, lines[1:])), 10)


def bind_shows(c):
    """/shows is shared, as under systemd, has a mount in it, and is bound into ours."""
    shows = beside(c, "shows")
    sh('mount --bind "$0" "$0"; mount --make-private "$0"; mount --make-shared "$0"; mkdir "$0/moana" "$0/later" "$1/shows"; mount -t tmpfs none "$0/moana"; '
       'printf pixels >"$0/moana/frame"; mount --rbind "$0" "$1/shows"', shows, c.a)
    return shows


def restarts_beside_shows(c):
    shows = bind_shows(c)
    for how in (signal.SIGKILL, signal.SIGUSR1):
        restart(c, how)
        if (found := (seen(shows + "/moana/frame"), seen(c.a + "/shows/moana/frame"))) != (b"pixels", b"pixels"):
            return f"after a restart, the mount outside and its bind give {found}"
    sh('mount -t tmpfs none "$0/later"; printf later >"$0/later/frame"', shows)
    if seen(c.a + "/shows/later/frame") != b"later":
        return "after a restart, a later mount does not reach the bind, which shows the local disk"
    end(c, signal.SIGTERM)
    if seen(shows + "/moana/frame") != b"pixels":
        return "a stop has unmounted a file system outside the mount"


@case(*ONE_SERVER, bug="L3210")
def restart_unmounts_file_systems_outside_the_mount(c):
    return restarts_beside_shows(c)


@case(*ONE_SERVER, bug="L3210", kernel="6.1")
def restart_on_an_old_kernel_unmounts_file_systems_outside_the_mount(c):
    return restarts_beside_shows(c)


@case(*ONE_SERVER, bug="L3210")
def baton_down_unmounts_file_systems_outside_a_dead_mount(c):
    shows = bind_shows(c)
    end(c), c.baton("down", c.dir)
    assert c.a not in points()
    if seen(shows + "/moana/frame") != b"pixels":
        return "`baton down` has unmounted a file system outside the mount"


@case(*ONE_SERVER, bug="L3210")
def restart_cuts_a_bind_off_from_its_master(c):
    shows = bind_shows(c)
    sh('mount --make-rslave "$0/shows"; mkdir "$1/own"', c.a, shows), restart(c)
    sh('mount -t tmpfs none "$0/later"; printf later >"$0/later/frame"; mount -t tmpfs none "$1/shows/own"', shows, c.a)
    if seen(c.a + "/shows/later/frame") != b"later" or shows + "/own" in points():
        return "after a restart, a bind is no longer the slave of its original"


def shot_is_set_aside(c, through):
    disk = beside(c, "disk")
    put(disk + "/frame", b"local"), os.makedirs(c.a + "/shot/cache"), os.makedirs(c.a + "/new/cache"), put(c.a + "/new/cache/frame", b"shared")
    sh('mount --bind "$0" "$1"', disk, c.a + "/shot/cache"), await_inodes(c, c.a + "/shot/cache")
    os.rename(through + "/shot", through + "/old"), os.rename(through + "/new", through + "/shot"), restart(c)
    if (found := seen(c.a + "/shot/cache/frame")) != b"shared":
        return f"a directory on which nobody has mounted gives {found}"


@case(*ONE_SERVER, bug="L3212")
def restart_puts_a_second_copy_of_an_inner_mount_at_its_old_path(c):
    return shot_is_set_aside(c, c.a) or seen(c.a + "/old/cache/frame") != b"local" and "the mount has not followed its directory"


@case(*ONE_SERVER, bug="L3212")
def restart_puts_an_inner_mount_on_a_directory_that_another_machine_has_put_there(c):
    return shot_is_set_aside(c, c.b)


def versions(c, folder):
    for name, version in [("current", b"one"), ("next", b"two")]:
        os.mkdir(f"{folder}/{name}"), put(f"{folder}/{name}/version", version)
    os.mkdir(c.a + "/tools"), sh('mount --bind "$0/current" "$1/tools"; mount --make-private "$1/tools"', folder, c.a)


@case(*ONE_SERVER, bug="W3211")
def restart_binds_the_cover_of_a_directory_in_its_place(c):
    versions(c, local := beside(c, "local")), sh('mount --bind "$0/next" "$0/current"', local), restart(c)
    if (found := seen(c.a + "/tools/version")) != b"one":
        return f"a file of the inner mount had b'one' before the restart, and gives {found} after it"


@case(*ONE_SERVER, "--mounts", "3", bug="W3211")
def restart_binds_a_directory_that_another_machine_has_published_under_that_name(c):
    versions(c, c.b)
    other = c.dir + "/mnt/2"
    time.sleep(LEASES_LAPSE)
    os.rename(other + "/current", other + "/previous"), os.rename(other + "/next", other + "/current"), restart(c)
    if (found := seen(c.a + "/tools/version")) not in (b"one", "ENOTCONN"):
        return f"a file of the inner mount had b'one' before the restart, and gives {found} after it"


def container(c, script, *words):
    """Has the directory above the mount, as with `--volume /farm:/farm:rslave`. Returns where it sees the mount."""
    process = subprocess.Popen(["unshare", "--mount", "--propagation", "slave", "sh", "-ec", script + "; echo; read _", *words], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout.readline() == b"\n"
    return process, f"/proc/{process.pid}/root{c.a}"


def restarts_beside_containers(c):
    sh("mount --make-rshared /")
    put((disk := beside(c, "disk")) + "/frame", b"local"), put(c.a + "/texture", b"shared")
    os.mkdir(c.a + "/cache"), os.mkdir(c.a + "/scratch"), bind_shows(c)
    (first, plain), (second, own) = container(c, "true"), container(c, 'mount --bind "$0" "$1/cache"; mount -t tmpfs none "$1/scratch"; mount -i -o remount,bind,ro "$1"', disk, c.a)
    wanted = {plain + "/texture": b"shared", plain + "/shows/moana/frame": b"pixels", own + "/texture": b"shared", own + "/shows/moana/frame": b"pixels",
              own + "/cache/frame": b"local", own + "/scratch/frame": "ENOTCONN", plain + "/cache/frame": "ENOENT", c.a + "/cache/frame": "ENOENT"}
    with first, second:
        for number in range(3):
            restart(c)
            if not wait_until(lambda: all(seen(path) == it for path, it in wanted.items())):
                return f"after restart {number}: { {path: seen(path) for path, it in wanted.items() if seen(path) != it} }"
        if error_of(put, own + "/texture", b"") != "EROFS":
            return "a restart has made a container's mount writable"
        if (count := get(f"/proc/{second.pid}/mountinfo").count(f" {c.a} ".encode())) > 4:
            return f"{count} mounts have piled up in the container"


@case(*ONE_SERVER, bug="L4441")
def restart_leaves_a_container_with_mounts_of_its_own_behind(c):
    return restarts_beside_containers(c)


@case(*ONE_SERVER, bug="L4441", kernel="6.1")
def restart_on_an_old_kernel_hides_the_mounts_of_a_container(c):
    return restarts_beside_containers(c)


def damage_a_shard(c, path):
    """That of the path, which is given another than the root's."""
    root = b"server-0" if b"server-0" in get(c.dir + "/store/shard/0+") else b"server-1"
    other = "server-1" if root == b"server-0" else "server-0"
    assert c.baton("pin", path, "--to", other, "--cluster", c.dir) == 0
    claims = [claim for it in os.listdir(c.dir + "/store/shard") if it.endswith("+") and other.encode() in get(claim := f"{c.dir}/store/shard/{it}")]
    assert claims and c.dir + "/store/shard/0+" not in claims
    c.signal(root.decode(), signal.SIGSTOP), c.signal(other, signal.SIGKILL), await_broken_links(c, other), time.sleep(1)
    for claim in claims:
        put(claim, bytes(len(get(claim))))
    c.signal(root.decode(), signal.SIGCONT)


@case("--servers", "2", bug="L4442", kernel="6.1")
def failed_lookup_detaches_the_mounts_below_that_name(c):
    """The shard of /shot is damaged, and that of the root is not."""
    os.makedirs(c.a + "/shot/cache"), sh('mount --bind "$0" "$1"', beside(c, "disk"), c.a + "/shot/cache")
    damage_a_shard(c, "/shot")
    assert wait_until(lambda: error_of(os.stat, c.a + "/shot/cache"), 60), "no call has failed"
    # As in `mkdir -p`, for which Linux checks a name that it has.
    for _ in range(5):
        assert error_of(os.mkdir, c.a + "/shot")
    if c.a + "/shot/cache" not in points():
        return "a lookup that failed has detached a mount, whose path will lead to the directory beneath it"
