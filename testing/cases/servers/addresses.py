"""Servers that come back at other addresses."""
import json, signal, socket, time
from harness import BATON, case, get, put, run
from helpers.lab import PATIENCE, append_and_sync, ask, at_home, create, outcome, start, wait_for
from helpers.stores import ALONE, serve, stop

PROMISE = "B10"


def addresses(c):
    return json.loads(get(c.dir + "/cluster.json"))["servers"]


def unused_address():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return "127.0.0.1:%d" % probe.getsockname()[1]


@case(bug="H8")
def servers_replaced_under_a_mount(c):
    fd = create(c.a + "/f")
    for name in ("server-1", "server-2"):
        c.signal(name, signal.SIGTERM)
        assert wait_for(lambda: not c.is_running(name), 10)
        start(c, name, "server", c.dir + "/store", "--name", name, "--listen", address := unused_address())
        assert wait_for(lambda: at_home(ask(address, "status")) == 3, 30), "a server did not start"
    for _ in range(35):
        append_and_sync(fd)
        time.sleep(1)
    c.signal("server-0", signal.SIGKILL)
    if wrong := outcome(append_and_sync, fd):
        return f"two of three servers are up, at addresses that they have had for 35 s, and fsync {wrong}"


@case(bug="H8")
def gateway_at_a_dead_servers_address(c):
    put(c.a + "/f", b"x")
    time.sleep(15)
    c.signal("server-0", signal.SIGKILL)
    time.sleep(3)
    start(c, "gateway-0", "gateway", c.dir + "/store", "--listen", addresses(c)[0])
    time.sleep(3)
    if wrong := outcome(put, c.a + "/f", b"y"):
        return f"two of three servers are up, and an open, a write and an fsync {wrong}"


@case(bug="H13", promise="D54")
def frozen_server_replaced_at_another_address(c):
    c.signal("server-2", signal.SIGSTOP)
    start(c, "replacement", "server", c.dir + "/store", "--name", "server-2", "--listen", address := unused_address())
    if not wait_for(lambda: at_home(ask(address, "status")) == 3, PATIENCE):
        return f"the replacement of a frozen server has not had its shard in {PATIENCE} s"


@case(bug="H13", promise="D54")
def two_servers_swap_addresses(c):
    def restart(name, address):
        start(c, name, "server", c.dir + "/store", "--name", name, "--listen", address)
        time.sleep(5)

    first, second = addresses(c)[1:]
    for name in ("server-1", "server-2"):
        c.signal(name, signal.SIGTERM)
        assert wait_for(lambda: not c.is_running(name), 10)
    first, second = second, first
    restart("server-1", first)
    restart("server-2", second)
    if not wait_for(lambda: at_home(ask(addresses(c)[0], "status")) == 3, PATIENCE):
        return f"all three servers are up, and one has not had its shard back in {PATIENCE} s"


@case(*ALONE, bug="H8", promise="N47")
def path_in_a_mount_whose_servers_have_moved(c):
    assert run(BATON, "format", "--without-keepers", other := c.dir + "/other") == 0
    stop(c, "server-0")
    if run(BATON, "where", c.a, "--cluster", serve(c, other, "other")) == 0:
        return "a path in a mount was looked up in another file system"
    if run(BATON, "where", c.a, "--cluster", serve(c, c.dir + "/store")) != 0:
        return "a command that is given a path in a mount ignores --cluster"


def sync_after_all_servers_have_moved(c):
    fd, names = create(c.a + "/f"), ["server-0", "server-1", "server-2"]
    commands = [get(f"/proc/{c.pid(name)}/cmdline").decode().split("\0")[1:-1] for name in names]
    for name in names:
        c.signal(name, signal.SIGKILL)
    assert wait_for(lambda: not any(map(c.is_running, names)), 60)
    for number, (name, command) in enumerate(zip(names, commands)):
        command[command.index("--listen") + 1] = address = addresses(c)[number].replace("127.0.0.1", "127.0.0.2")
        start(c, name, *command)
    assert wait_for(lambda: at_home(ask(address, "status")) == 3, 120), "the servers did not start"
    if wrong := outcome(append_and_sync, fd):
        return f"all servers are up at new addresses, and fsync {wrong}"


@case("--gateways", "1", bug="H606")
def all_servers_move_beside_a_gateway(c):
    return sync_after_all_servers_have_moved(c)


@case(bug="H606", fails="always")
def all_servers_move_with_no_gateway(c):
    return sync_after_all_servers_have_moved(c)
