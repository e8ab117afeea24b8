"""A machine that runs systemd, and on which the package can be installed. It shares only the network with its case."""
import contextlib, os, subprocess
from harness import BATON, get, put
from helpers.processes import wait_until

BOOT = os.path.join(os.path.dirname(__file__), "boot")


class Machine:
    def __init__(self, process, group):
        self.process, self.group = process, group
        children = lambda: get(f"/proc/{process.pid}/task/{process.pid}/children")
        assert wait_until(lambda: process.poll() is not None or children() and os.path.isdir(group + "/init.scope"), 120)
        assert process.poll() is None, "systemd did not start"
        self.pid = int(children())
        self.root = f"/proc/{self.pid}/root"
        assert wait_until(lambda: self.run("systemctl is-active default.target").returncode == 0, 120), "systemd did not come up"

    def run(self, script):
        enter = ["nsenter", f"--target={self.pid}", "--mount", "--pid", "--uts", "--ipc", "--cgroup", "--root", "--wd"]
        command = in_group(self.group + "/init.scope", *enter, "env", "-i", "PATH=/usr/sbin:/usr/bin", "bash", "-ec", script)
        return subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=300)

    def do(self, script):
        """Returns what it has printed."""
        ran = self.run(script)
        assert ran.returncode == 0, f"`{script}` said {ran.stdout}{self.run('journalctl --lines 40').stdout}"
        return ran.stdout

    def write(self, path, text):
        put(self.root + path, text.encode())

    def install(self, package):
        put(self.root + "/tmp/batonfs.deb", get(package))
        return self.run("dpkg --force-unsafe-io --no-triggers --install /tmp/batonfs.deb")

    def shut_down(self):
        """Returns whether it has ended."""
        self.run("systemctl exit")
        return wait_until(lambda: self.process.poll() is not None, 200)


def in_group(group, *command):
    return ["sh", "-ec", 'echo $$ >"$0/cgroup.procs"; exec "$@"', group, *command]


def build_package(c):
    return subprocess.check_output(["packaging/build-deb", BATON, c.small + "/package"], text=True).strip()


@contextlib.contextmanager
def machine(c):
    """The case needs a `small` of 1G."""
    top = next(line.split()[1] for line in get("/proc/mounts").decode().splitlines() if line.split()[2] == "cgroup2")
    own = next(it[3:] for it in get("/proc/self/cgroup").decode().splitlines() if it.startswith("0::"))
    os.mkdir(group := f"{top}{own}/machine-{os.path.basename(os.path.dirname(c.dir))}"), os.mkdir(folder := c.small + "/machine")
    namespaces = ["unshare", "--pid", "--fork", "--kill-child", "--mount", "--uts", "--ipc", "--cgroup"]
    process = subprocess.Popen(in_group(group, *namespaces, BOOT, folder), stdin=subprocess.DEVNULL)
    node = None
    try:
        yield (node := Machine(process, group))
    finally:
        if node and process.poll() is None:
            # A mount that is killed with all its helpers and its namespace can wait for ever for its own unmount (H23).
            node.run("umount --all --types fuseblk.baton --force --lazy --internal-only --no-canonicalize")
        process.kill()
        wait_until(lambda: b"populated 0" in get(group + "/cgroup.events"), 60)
        subprocess.run(["find", group, "-depth", "-type", "d", "-delete"])
