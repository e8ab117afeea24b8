"""Directories on chosen shards, and further mounts of them."""
import os, signal, subprocess, time
from harness import BATON, get, put

BOUND = 4


def mount(c, number):
    return f"{c.dir}/mnt/{number}"


def directory(c, name, server):
    os.mkdir(f"{c.a}/{name}")
    assert c.baton("move", "/" + name, "--to", f"server-{server}") == 0


def address(c, number):
    return get(f"/proc/{c.pid(f'server-{number}')}/cmdline").decode().split("--listen\0")[1].split("\0")[0]


def extra_mount(c, name, *flags, group=None):
    os.mkdir(at := f"{c.dir}/mnt/{name}")
    process = subprocess.Popen([BATON, "mount", address(c, 0), at, *flags], group=group, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    put(f"{c.dir}/run/mount-{name}.pid", str(process.pid).encode())
    for _ in range(200):
        if os.path.ismount(at):
            return at
        time.sleep(0.1)


def freeze_a_reader(c, path):
    """A third mount looks at the file, has its lease renewed, and is frozen."""
    os.stat(mount(c, 2) + path)
    os.mkdir(mount(c, 2) + path + ".renewal")
    c.signal("mount-2", signal.SIGSTOP)
