"""Connections without a credential, and other users of the same machine."""
import contextlib, json, os, random, resource, selectors, shutil, signal, socket, struct, subprocess, time
from harness import BATON, background, case, child, error_of, get, put, run, spin, threads_of
from helpers.crowds import LEASES, Claims
from helpers.shards import address as address_of
from helpers.users import OTHER, as_user

PROMISE = "D73"


def say_nothing(address, connections, source=lambda: "127.0.0.66", first=b""):
    """Keeps so many connections open, by default all from one address that no honest caller has. Each says `first`, and no more."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (connections + 100,) * 2)
    (host, port), waiting = address.split(":"), selectors.DefaultSelector()

    def dial():
        stream = socket.socket()
        stream.setblocking(False)
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        stream.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
        stream.bind((source(), 0))
        stream.connect_ex((host, int(port)))
        if first:
            error_of(stream.send, first)
        waiting.register(stream, selectors.EVENT_READ)

    for _ in range(connections):
        dial()
    while True:
        for closed, _ in waiting.select():
            # The answer to a whole preamble.
            with contextlib.suppress(OSError):
                if closed.fileobj.recv(8):
                    continue
            waiting.unregister(closed.fileobj)
            closed.fileobj.close()
            dial()


def many_addresses():
    return f"127.1.{random.randrange(250)}.{1 + random.randrange(250)}"


def crash_beside_a_stranger(c, *how):
    for address in json.loads(get(c.dir + "/cluster.json"))["servers"][1:]:
        child(say_nothing, address, 9000, *how)
    put(c.a + "/log", b"")
    log, outcome = os.open(c.a + "/log", os.O_WRONLY), []
    time.sleep(8)
    os.write(log, b"frame 1\n")
    c.signal("server-0", signal.SIGKILL)
    background(lambda: outcome.append(error_of(os.fsync, log))).join(40)
    if outcome != [None]:
        return f"with two of three servers up, fsync {f'gave {outcome[0]}' if outcome else 'has not returned in 40 s'}"


@case("--tls", bug="S9")
def a_silent_stranger_turns_a_crash_into_an_outage(c):
    return crash_beside_a_stranger(c)


@case("--tls", bug="S9")
def a_stranger_that_begins_to_speak(c):
    return crash_beside_a_stranger(c, lambda: "127.0.0.66", b"b")


@case("--tls", bug="S9")
def a_silent_stranger_with_many_addresses(c):
    return crash_beside_a_stranger(c, many_addresses)


@case("--tls", bug="S9")
def a_stranger_that_begins_to_speak_from_many_addresses(c):
    return crash_beside_a_stranger(c, many_addresses, b"b")


@case("--tls", bug="S9")
def a_stranger_that_begins_to_speak_from_the_same_address(c):
    return crash_beside_a_stranger(c, lambda: "127.0.0.1", b"b")


def crash_of_a_slow_server_beside_a_stranger(c, *how):
    """The survivors' threads compete with busy loops, so each hand-over between two of them takes milliseconds."""
    claims, cores = Claims(c, server=0), sorted(os.sched_getaffinity(0))[:2]
    for number in range(16):
        os.sched_setaffinity(child(spin), [cores[number % len(cores)]])
    for number in 1, 2:
        child(say_nothing, address_of(c, number), 9000, *how)
        for thread in threads_of(c.pid(f"server-{number}")):
            error_of(os.sched_setaffinity, thread, cores), error_of(os.setpriority, os.PRIO_PROCESS, thread, 7)
    time.sleep(8)
    claims.come_last_after_the_death_of("server-0")
    return claims.what_went_wrong()


@case("--tls", *LEASES, bug="L4321", promise="D17", busy=True)
def a_stranger_with_many_addresses_at_a_slow_server(c):
    return crash_of_a_slow_server_beside_a_stranger(c, many_addresses, b"b")


@case("--tls", *LEASES, bug="L4321", promise="D17", busy=True)
def a_stranger_that_begins_its_handshakes_at_a_slow_server(c):
    return crash_of_a_slow_server_beside_a_stranger(c, many_addresses, b"BATS\xff\xff\xff\xff\x16")


def flags_of_make_run():
    makefile = get(os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../Makefile")).decode()
    return makefile.split("$(BATON) up $(DIR)")[1].split("\n")[0].split()


@case(*flags_of_make_run(), bug="S12", promise="D46")
def another_user_is_an_administrator_under_make_run(c):
    folder = os.path.dirname(c.dir)
    os.chmod(folder, 0o755)
    program, servers = shutil.copy(BATON, folder), json.loads(get(c.dir + "/cluster.json"))["servers"]
    os.mkdir(c.a + "/shot")
    put(c.a + "/shot/frame", b"pixels" * 100_000)
    assert c.baton("move", "/shot", "--to", "server-1") == 0

    def other():
        assert run(program, "--version") == 0
        moves = [run(program, "move", "/shot", "--to", "server-2", "--cluster", it) for it in (c.dir, servers[0])]
        secrets = [os.path.join(at, name) for top in ("store", "credentials") for at, _, names in os.walk(f"{c.dir}/{top}") for name in names]
        return 0 in moves, [it for it in secrets if not error_of(get, it)]

    has_moved, readable = as_user(OTHER, folder, other)()
    if has_moved or readable:
        return f"another user of the machine {'moved a directory' if has_moved else f'can read {readable[0]}'}"


@case(bug="S12", promise="N80")
def a_cache_directory_that_another_user_has_made(c):
    cache, point = c.dir + "/scratch", c.dir + "/mnt/9"
    os.makedirs(cache + "/blocks")
    os.chown(cache + "/blocks", OTHER, OTHER)
    os.mkdir(point)
    server = json.loads(get(c.dir + "/cluster.json"))["servers"][0]
    mount = subprocess.Popen([BATON, "mount", server, point, "-o", "cache_dir=" + cache], stderr=subprocess.PIPE)
    while mount.poll() is None and not os.path.ismount(point):
        time.sleep(0.05)
    if os.path.ismount(point):
        return "a mount keeps file data in a directory that belongs to another user"
    assert b"must belong to this user" in mount.stderr.read()


@case(bug="S14", promise="D26")
def another_user_takes_the_socket_of_losses(c):
    """It takes the names of the devices that the next mounts will get, with a loop device or without."""
    ready, is_ready = os.pipe()

    def squat():
        os.setuid(OTHER)
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        taken = []
        for number in range(min(4000, resource.getrlimit(resource.RLIMIT_NOFILE)[0] - 100)):
            taken.append(listener := socket.socket(socket.AF_UNIX))
            with contextlib.suppress(OSError):
                listener.bind(f"\0baton/losses/{7 * (number % 2)}:{number // 2}")
                listener.listen()
        os.write(is_ready, b"x")
        time.sleep(60)

    squatter = child(squat)
    os.close(is_ready)
    assert os.read(ready, 1)
    os.mkdir(point := c.dir + "/mnt/9")
    mount = subprocess.Popen([BATON, "mount", json.loads(get(c.dir + "/cluster.json"))["servers"][0], point], stderr=subprocess.DEVNULL)
    put(c.dir + "/run/mount-9.pid", b"%d" % mount.pid)
    try:
        for _ in range(100):
            if os.path.ismount(point) and run(BATON, "losses", point, "--acknowledge") == 0:
                return None
            time.sleep(0.2)
        return "no loss can be acknowledged on a mount whose socket another user has taken"
    finally:
        os.kill(squatter, signal.SIGKILL)
