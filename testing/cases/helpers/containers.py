"""Mounts in pid namespaces of their own, and callers inside and outside those."""
import os, pickle, socket, subprocess
from harness import BATON, child, get, libc, put
from helpers.locks import address_of

CLONE_NEWPID = 0x20000000
PRIVILEGED = ("unshare", "--pid", "--fork", "--kill-child", "--mount-proc")


def start_mount(c, *prefix, binary=BATON, options=()):
    """Returns its process, and all that it said if it has refused to start."""
    os.makedirs(path := c.dir + "/mnt/other", exist_ok=True)
    process, said = subprocess.Popen([*prefix, binary, "mount", address_of(c), path, *options], stderr=subprocess.PIPE, text=True), ""
    for line in process.stderr:
        if " mounted " in line:
            subprocess.Popen(["cat"], stdin=process.stderr)
            return process, None
        said += line
    assert process.wait() != 0
    return process, said


class Container:
    """Its first process is a mount, after the shell commands `before`. We are outside, and reach that mount at `path`."""

    def __init__(self, c, before=":", options=()):
        process, refusal = start_mount(c, *PRIVILEGED, "sh", "-ec", before + '; exec "$@"', "-", options=options)
        assert not refusal, refusal
        self.pid = int(get(f"/proc/{process.pid}/task/{process.pid}/children"))
        put(c.dir + "/run/other.pid", b"%d" % self.pid)
        self.path = f"/proc/{self.pid}/root{c.dir}/mnt/other"

    def start(self, function, *arguments):
        """Runs it in a new process inside. Returns a function that waits for its result."""
        def enter():
            assert libc.setns(os.open(f"/proc/{self.pid}/ns/pid", os.O_RDONLY), CLONE_NEWPID) == 0
            os.waitpid(child(lambda: os.write(tell, pickle.dumps(function(*arguments)))), 0)

        hear, tell = os.pipe()
        child(enter), os.close(tell)
        return lambda: pickle.loads(os.read(hear, 1 << 16))

    def inside(self, function, *arguments):
        return self.start(function, *arguments)()

    def sent_descriptor(self, name):
        """A process inside opens the file for reading and writing, and sends it to us."""
        ours, theirs = socket.socketpair()
        self.inside(lambda: socket.send_fds(theirs, [b"x"], [os.open(self.path + name, os.O_RDWR)]))
        return socket.recv_fds(ours, 1, 1)[1][0]
