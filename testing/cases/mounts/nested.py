"""File systems that are mounted on directories of another."""
import os
from harness import BATON, background, case, error_of, get, libc, put, run
from helpers.commands import beside
from helpers.locks import kill_and_mount_again
from helpers.processes import wait_until
from helpers.stores import mount, servers, start

PROMISE = "N109"
ONE_SERVER = ("--servers", "1")


def is_done(out, frame):
    return run(BATON, "run", out, "--", "sh", "-ec", f"echo pixels >{out}/{frame}") == 0


def bind_a_volume(c):
    assert c.baton("volume", "create", "/renders") == 0
    inner = mount(c, "renders", servers(c)[0] + ":/renders")
    os.mkdir(out := c.a + "/out")
    assert run("mount", "--bind", inner, out) == 0
    return out


def frames_through_a_restart(c, out, meanwhile=lambda: None):
    assert is_done(out, "1") and os.path.exists(c.b + "/renders/1")
    meanwhile(), kill_and_mount_again(c)
    if not is_done(out, "2") or not os.path.exists(c.b + "/renders/2"):
        return f"after a mount's restart, a frame has missed the mount that lay within it. Beneath that are {os.listdir(c.b + '/out')}"


@case(*ONE_SERVER, bug="L1311")
def restart_uncovers_the_directory_under_a_nested_mount(c):
    return frames_through_a_restart(c, bind_a_volume(c))


@case(*ONE_SERVER, bug="L1311")
def restart_uncovers_the_directory_under_the_only_mount_of_a_volume(c):
    assert c.baton("volume", "create", "/renders") == 0
    os.mkdir(out := c.a + "/out"), start(c, "mount-renders", "mount", servers(c)[0] + ":/renders", out)
    assert wait_until(lambda: os.path.ismount(out))
    return frames_through_a_restart(c, out)


@case(*ONE_SERVER, bug="L1311")
def restart_uncovers_the_directory_under_a_mount_that_the_crash_has_detached(c):
    """Linux detaches it if the check of its name fails. The thread that would note that is stopped, as in a dead mount."""
    out = bind_a_volume(c)
    device = os.stat(c.a).st_dev
    assert wait_until(lambda: out.encode() in get(f"/run/baton/{os.major(device)}:{os.minor(device)}.inner"))
    watcher = next(it for it in os.listdir(f"/proc/{c.pid('mount-0')}/task") if not error_of(get, name := f"/proc/{it}/comm") and get(name) == b"inner-mounts\n")

    def detach():
        PTRACE_SEIZE, PTRACE_INTERRUPT, ALL = 0x4206, 0x4207, 0x40000000
        assert libc.ptrace(PTRACE_SEIZE, int(watcher), 0, 0) == libc.ptrace(PTRACE_INTERRUPT, int(watcher), 0, 0) == 0
        os.waitpid(int(watcher), ALL)
        assert run("umount", "-il", out) == 0
        background(os.waitpid, int(watcher), ALL)

    return frames_through_a_restart(c, out, detach)


@case(*ONE_SERVER, bug="L1311")
def restart_loses_the_flags_of_nested_mounts_or_bares_one_that_it_cannot_find(c):
    """Nothing leads to a tmpfs that lay only in a dead mount. Calls there must fail until it is mounted again."""
    put((tools := beside(c, "tools")) + "/kick", b"program"), os.mkdir(tools + "/plugins"), put(licence := beside(c, "etc") + "/licence", b"key")
    os.mkdir(c.a + "/tools"), os.mkdir(c.a + "/scratch"), put(c.a + "/licence", b"")
    for words in [("-o", "bind,ro", tools, c.a + "/tools"), ("--bind", c.dir + "/log", c.a + "/tools/plugins"), ("--bind", licence, c.a + "/licence"), ("-t", "tmpfs", "none", c.a + "/scratch")]:
        assert run("mount", *words) == 0
    for _ in range(2):
        kill_and_mount_again(c)
        seen = get(c.a + "/tools/kick"), error_of(put, c.a + "/tools/new", b""), os.path.exists(c.a + "/tools/plugins/mount-0.log"), get(c.a + "/licence"), error_of(put, c.a + "/scratch/frame", b"")
        if seen != (b"program", "EROFS", True, b"key", "ENOTCONN"):
            return f"after a restart, the mounts within have given {seen}"
