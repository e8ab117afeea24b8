"""Processes of releases that cannot work together."""
import contextlib, os, socket
from harness import BATON, background, case, get, put, run
from helpers.lab import wait_for
from helpers.stores import address, frame, mount, said, start, within

PROMISE = "N52"


class Impostor:
    """Passes connections on to a server, or answers as one of a much later release."""

    def __init__(self, behind):
        self.behind, self.is_later, self.open = behind, False, []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        background(self.accept)

    def accept(self):
        while True:
            background(self.serve, self.listener.accept()[0])

    def serve(self, caller):
        self.open.append(caller)
        with contextlib.suppress(OSError), caller:
            if self.is_later:
                caller.sendall(caller.recv(8, socket.MSG_WAITALL)[:4] + b"\x63\0\xff\xff")
                return
            with socket.create_connection(tuple(self.behind.split(":"))) as server:
                background(self.copy, server, caller)
                self.copy(caller, server)

    def copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def become_later(self):
        self.is_later = True
        for caller in list(self.open):
            with contextlib.suppress(OSError):
                caller.shutdown(socket.SHUT_RDWR)


def impostor(c):
    assert run(BATON, "format", "--without-keepers", store := c.dir + "/other", "--write-lease", "5min") == 0
    front = Impostor(address())
    start(c, "far", "server", store, "--name", "far", "--listen", front.behind, "--advertise", front.address)
    assert wait_for(lambda: b" serving shard=" in get(c.dir + "/log/far.log"), 60)
    return front, store


@case("--servers", "1", "--mounts", "0", bug="H206")
def mount_whose_servers_go_to_another_release_and_come_back(c):
    front, _ = impostor(c)
    os.makedirs(c.dir + "/mnt", exist_ok=True)
    node = mount(c, "node", front.address, "--keyless", "--dirsync")
    put(node + "/frame", frame("p"))
    os.write(fd := os.open(node + "/log", os.O_WRONLY | os.O_CREAT), b"kept")
    os.fsync(fd)
    front.become_later()
    assert wait_for(lambda: within(30, os.stat, node + "/absent") != "ENOENT", 30)
    for call, *arguments in (os.mkdir, node + "/shot"), (os.listdir, node), (get, node + "/frame"), (os.fchmod, fd, 0o600):
        if (outcome := within(30, call, *arguments)) != "EPROTONOSUPPORT":
            return f"{call.__name__} gets {outcome!r:.30}"
    front.is_later = False
    if not wait_for(lambda: within(30, get, node + "/frame") == frame("p"), 30):
        return "the mount does not work again"
    if (names := sorted(os.listdir(node))) != ["frame", "log"] or os.fstat(fd).st_mode & 0o777 == 0o600:
        return f"a call that had failed was made later: {names}"


@case("--servers", "1", "--mounts", "0", bug="H206")
def server_and_gateway_that_start_beside_another_release(c):
    front, store = impostor(c)
    front.become_later()
    for role in "server", "gateway":
        has_started, words = said(c, role, store, "--name", "near", "--listen", address())
        if has_started or "far is running" not in words or "speaks protocol 99" not in words:
            return f"a {role} says {words!r}"


@case("--servers", "1", "--mounts", "0", bug="H206")
def running_server_that_another_release_leaves_behind(c):
    front, store = impostor(c)
    start(c, "near", "server", store, "--name", "near", "--listen", address())
    assert wait_for(lambda: b"in touch" in get(c.dir + "/log/near.log"), 60)
    front.become_later()
    if not wait_for(lambda: b"speaks protocol 99" in get(c.dir + "/log/near.log"), 60):
        return "the server does not say why it has lost touch"
