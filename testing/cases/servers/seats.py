"""More callers than a server has room for."""
import contextlib, os, selectors, signal, socket, struct, time
from harness import busy_core, case, child, threads_of
from helpers.commands import must
from helpers.crowds import LEASES, Claims, crowd, start_again_under
from helpers.gateways import failure_within, settings
from helpers.processes import wait_until

PROMISE = "D17"
REFUSAL = "has all the connections"


@case("--cache", "16MiB", *LEASES, bug="L3503", busy=True)
def stand_in_without_a_free_seat(c):
    start_again_under(c, "env", "BATON_MEMORY=384MiB")
    claims = Claims(c, server=1)
    crowd(c, 300), time.sleep(8)
    claims.come_last_after_the_death_of("server-1")
    assert wait_until(lambda: c.times_logged("server-*", REFUSAL)), "the stand-in is full"
    return claims.what_went_wrong()


@case("--tls", *LEASES, bug="H3505", busy=True)
def more_callers_than_descriptors(c):
    os.environ["BATON_CREDENTIAL"] = c.dir + "/credentials/admin.pem"
    start_again_under(c, "prlimit", "--nofile=512")
    claims = Claims(c, server=1)
    crowd(c, 700), time.sleep(8)
    claims.write(), c.signal("mount-1", signal.SIGKILL)
    why = claims.what_went_wrong()
    if c.times_logged("server-*", "Too many open files"):
        return "callers have taken all of a server's descriptors"
    return why


@case("--tls", *LEASES, bug="H1702", busy=True)
def stand_in_whose_handshakes_cannot_keep_up(c):
    os.environ["BATON_CREDENTIAL"] = c.dir + "/credentials/admin.pem"
    claims = Claims(c, server=1)
    crowd(c, 1000), time.sleep(8)
    core = busy_core(2)
    for server in "server-0", "server-2":
        for greeter in [thread for thread, name in threads_of(c.pid(server)).items() if name == "greeter"]:
            os.sched_setaffinity(greeter, [core]), os.setpriority(os.PRIO_PROCESS, greeter, 19)
    claims.come_last_after_the_death_of("server-1")
    return claims.what_went_wrong()


def call(address, hello):
    """Without TLS, in wire 20."""
    host, port = address.rsplit(":", 1)
    (link := socket.create_connection((host, int(port)), timeout=30)).sendall(b"BATN" + struct.pack("<HHI", 20, 0xffff, len(hello)) + hello)
    return link


def take_all_links_for_blocks(server, address):
    """Says nothing on them, and calls again for each one that is refused or closed."""
    news = call(server, bytes(3)).makefile("rb").read(8 + 4 + 1 + 10)[13:]
    cluster, links = news[:1 + next(at for at, byte in enumerate(news) if byte < 0x80)], selectors.DefaultSelector()
    while True:
        while len(links.get_map()) < 700:
            links.register(call(address, b"\1" + cluster + b"\7\0"), selectors.EVENT_READ)
        for ready, _ in links.select():
            with contextlib.suppress(ConnectionError):
                if ready.fileobj.recv(4096):
                    continue
            links.unregister(ready.fileobj), ready.fileobj.close()
        time.sleep(0.02)


@case("--servers", "1", "--mounts", "1", "--gateways", "1", "--cache", "16MiB", bug="H4322")
def every_way_for_blocks_is_full(c):
    small = ("env", "BATON_MEMORY=384MiB")
    start_again_under(c, *small)
    os.write(frame := os.open(c.a + "/frame", os.O_WRONLY | os.O_CREAT), b"header")
    c.signal("gateway-0", signal.SIGKILL)
    assert wait_until(lambda: not c.is_running("gateway-0"))
    must(c, "up", c.dir, prefix=small)
    for address in settings(c)["servers"] + settings(c)["gateways"]:
        child(take_all_links_for_blocks, settings(c)["servers"][0], address)
    assert wait_until(lambda: c.times_logged("server-0", REFUSAL) and c.times_logged("gateway-0", REFUSAL)), "both are full"
    if why := failure_within(60, lambda: (os.write(frame, bytes(range(256)) * 4096), os.fsync(frame))):
        return f"a write and its sync {why}"
