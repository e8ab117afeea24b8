"""Gateways that lose the store or the servers."""
import os, signal, time
from harness import BATON, case, libc, put, run
from helpers.constants import CLONE_NEWNET
from helpers.gateways import APART, failure_within, settings, start_process

PROMISE = "D18"


def restart_gateway(c, number, *wrapper):
    name = f"gateway-{number}"
    c.signal(name, signal.SIGKILL)
    time.sleep(1)
    start_process(c, name, *wrapper, BATON, "gateway", settings(c)["store"], "--name", name, "--listen", settings(c)["gateways"][number])
    time.sleep(3)


def in_the_sight_of_gateways(c, numbers, command):
    """Gives those gateways mount namespaces of their own, and runs the command in each."""
    for number in numbers:
        restart_gateway(c, number, "unshare", "-m")
    for number in numbers:
        assert run("nsenter", "-m", "-t", str(c.pid(f"gateway-{number}")), "sh", "-c", command) == 0


@case(*APART, "--gateways", "3", small="1G", bug="H16")
def two_of_three_gateways_lose_the_store(c):
    in_the_sight_of_gateways(c, [0, 1], f"mount -t tmpfs none {c.small}")
    for n in range(40):
        if failure := failure_within(30, put, f"{c.a}/{n}", os.urandom(100_000)):
            return f"with all servers and one gateway well, the sync of a file {failure}"


@case(*APART, "--gateways", "1", small="1G", bug="H17")
def gateway_cut_off_from_the_servers(c):
    assert c.baton("down", c.dir) == 0
    assert libc.unshare(CLONE_NEWNET) == 0 and run("ip", "link", "set", "lo", "up") == 0
    assert c.baton("up", c.dir) == 0
    restart_gateway(c, 0, "setpriv", "--regid", "4242", "--keep-groups")
    ports = ", ".join(address.split(":")[1] for address in settings(c)["servers"])
    assert run("nft", f"table inet cut {{ chain out {{ type filter hook output priority 0; meta skgid 4242 tcp dport {{ {ports} }} drop; }}; }}") == 0
    fd = os.open(c.a + "/volume", os.O_WRONLY | os.O_CREAT)

    # Each of these blocks counts as 256 KiB, so that the default allowance of 2 GiB is soon used up.
    def write_blocks(first):
        for window in range(first, first + 100):
            os.pwrite(fd, b"x" * 17_000, window << 22)
        os.fsync(fd)

    for first in range(0, 10_000, 100):
        if failure := failure_within(30, write_blocks, first):
            return f"the mount reaches every server and the gateway, and after {first} blocks a sync {failure}"
