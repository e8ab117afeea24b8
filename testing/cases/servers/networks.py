"""Networks that lose some packets, or connect only some servers."""
import os, signal, socket, time
from harness import background, case, libc, put
from helpers.lab import ALONE, Lab, append_and_sync, create, outcome, sh, wait_for

PROMISE = "B10"
NEW_MOUNTS = 0x20000


def name_server(address, names, ignored):
    listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    listener.bind((address, 53))
    while True:
        query, caller = listener.recvfrom(512)
        name, end = query[13:13 + query[12]].decode(), query.index(0, 12) + 5
        record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(names[name]) if query[end - 3] == 1 and name in names else b""
        if caller[0] not in ignored:
            listener.sendto(query[:2] + b"\x85\x80\0\1\0" + bytes([bool(record)]) + b"\0\0\0\0" + query[12:end] + record, caller)


@case(*ALONE, bug="H14")
def first_name_server_is_silent(c):
    """The servers are known by their names, as those of the package are. The second name server always answers."""
    lab, ignored = Lab(c), []
    names = {name: lab.address(name) for name in ("server-0", "server-1", "server-2")}
    assert libc.unshare(NEW_MOUNTS) == 0
    sh(f"""ip address add 10.0.0.253/24 dev switch; printf 'nameserver %s\\n' 10.0.0.1 10.0.0.253 >{c.dir}/resolv.conf
           mount --make-rprivate /; mount --bind {c.dir}/resolv.conf /etc/resolv.conf""")
    background(name_server, "10.0.0.1", names, ignored)
    background(name_server, "10.0.0.253", names, [])
    lab.up(server=lambda name: lab.server(name, "--advertise", name + ":7420"))
    os.mkdir(c.a + "/d")
    fd = create(c.a + "/d/f")
    ignored.append(lab.address("mount-0"))
    assert lab.ask("move", "/d", "--to", "server-1"), "a move failed"
    if wrong := outcome(append_and_sync, fd):
        return f"every server is up, names take 5 s to resolve, and after a move fsync {wrong}"


@case(*ALONE, bug="H11")
def frozen_relay_between_servers(c):
    lab = Lab(c).up()
    lab.mkdir("/a", "server-0")
    lab.mkdir("/b", "server-1")
    fd = create(c.a + "/a/f")
    mend = lab.cut("server-0", "server-1")
    time.sleep(7)
    mend()
    time.sleep(10)
    c.signal("server-2", signal.SIGSTOP)
    time.sleep(5)
    renamed = outcome(os.rename, c.a + "/a/f", c.a + "/b/f", seconds=15)
    if (synced := outcome(append_and_sync, fd, seconds=25)) or renamed:
        return f"one server is frozen. A rename between the other two {renamed or 'returned'}, and the file's fsync {synced or 'returned'}"


@case(*ALONE, bug="H12", promise="B7")
def server_that_reaches_one_peer(c):
    """Three cuts and a dead mount are four faults, for which the bound is 96 s."""
    lab = Lab(c).up(servers=5, mounts=2)
    lab.mkdir("/d", "server-4")
    put(c.a + "/d/f", b"x")
    lab.cut("server-4", "server-1", "server-2", "server-3")
    time.sleep(5)
    os.write(os.open(c.b + "/d/f", os.O_WRONLY), b"y")
    c.signal("mount-1", signal.SIGKILL)
    if wrong := outcome(put, c.a + "/d/f", b"z", seconds=110):
        term = max(it["term"] for server in lab.ask("status")["servers"] for it in server["shards"])
        return f"a shard has changed hands {term - 1} times, and a write to a dead mount's file {wrong}"


@case(*ALONE, bug="H10")
def large_packets_lost_on_the_way_to_a_mount(c):
    lab = Lab(c).up(mounts=2)
    for number in range(100):
        os.mkdir(f"{c.a}/a-directory-with-a-long-name-{number}")
    lab.drop(f"ip saddr {lab.address('server-0')} ip daddr {lab.address('mount-1')} ip length > 1400")
    if wrong := outcome(os.listdir, c.b):
        return f"one server's large packets do not reach one mount, and a listing {wrong}"


@case(*ALONE, bug="H10")
def large_packets_lost_between_two_servers(c):
    lab = Lab(c).up()
    os.mkdir(c.a + "/d")
    fd = create(c.a + "/d/f", 10_000)
    lab.cut("server-0", "server-1", only="ip length > 1400")
    background(lab.ask, "move", "/d", "--to", "server-1")
    time.sleep(3)
    if wrong := outcome(append_and_sync, fd):
        return f"a directory was exported and never imported, and fsync {wrong}"


def move_without_large_packets(c, lab, seconds):
    lab.up(servers=2)
    os.mkdir(c.a + "/d")
    fd = create(c.a + "/d/f", 10_000)
    lab.cut("server-0", "server-1", only="ip length > 1400")
    background(lab.ask, "move", "/d", "--to", "server-1")
    holds = lambda: sum(it["gauges"]["holds"] for it in lab.ask("status")["servers"][1]["shards"])
    if not wait_for(holds, seconds) or outcome(append_and_sync, fd):
        return "a directory was exported and never imported, since no third server relays"


@case(*ALONE, bug="H54")
def large_packets_lost_between_the_only_two_servers(c):
    return move_without_large_packets(c, Lab(c).with_real_packets("server-0", "server-1"), 30)


@case(*ALONE, bug="H54", fails="always")
def merged_packets_lost_between_the_only_two_servers(c):
    """Small segments do not help, since the filter sees many of them as one."""
    return move_without_large_packets(c, Lab(c), 12)


@case(*ALONE, bug="H54")
def large_packets_lost_on_every_way_to_a_mount(c):
    lab = Lab(c).with_real_packets("server-0", "server-1", "server-2").up(mounts=2)
    for number in range(100):
        os.mkdir(f"{c.a}/a-directory-with-a-long-name-{number}")
    lab.drop(f"ip daddr {lab.address('mount-1')} ip length > 1400")
    if wrong := outcome(os.listdir, c.b):
        return f"no large packet reaches one mount, and a listing {wrong}"


def lose_large_packets_of_a_server(c, which):
    """As when one port of a switch takes no jumbo frames. A handshake still gets through."""
    lab = Lab(c)
    for number, name in enumerate(("server-0", "server-1", "server-2", "mount-0", "mount-1"), 2):
        sh(f"{' '.join(lab.host(name)[1])} ip link set eth0 mtu 9000; ip link set port{number} mtu 9000")
    lab.up()
    lab.mkdir("/d", "server-1")
    for number in range(100):
        os.mkdir(f"{c.a}/d/a-directory-with-a-long-name-{number}")
    lab.mount(1)
    lab.drop(f"ip {which} {lab.address('server-1')} ip length > 3000")
    if wrong := outcome(lambda: (os.listdir(c.b + "/d"), os.setxattr(c.b + "/d", "user.notes", b"x" * 4000)), seconds=25):
        return f"all large packets with one server as their {which} are lost, and a listing or a change {wrong}"


@case(*ALONE, bug="H50")
def large_packets_lost_from_one_server_to_all(c):
    return lose_large_packets_of_a_server(c, "saddr")


@case(*ALONE, bug="H50")
def large_packets_lost_from_all_to_one_server(c):
    return lose_large_packets_of_a_server(c, "daddr")
