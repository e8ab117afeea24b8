"""Faults of one mount, or of its links, for the time of a `with`. Each case has a network of its own."""
import contextlib, itertools, os, signal, subprocess
from helpers.processes import is_stopped, wait_until
from helpers.shards import address
from helpers.stores import servers

tables = itertools.count()


def port(c, server):
    return address(c, server).rsplit(":", 1)[1]


def await_broken_links(c, *names):
    """Until mount A has noticed that these servers are dead. A change that it sends before that may have been made."""
    sockets = lambda it: subprocess.check_output(["ss", "-Htnp", "dst", servers(c)[int(it.removeprefix("server-"))]], text=True)
    wait_until(lambda: all(f"pid={c.pid('mount-0')}," not in sockets(it) for it in names))


@contextlib.contextmanager
def dropping(*matches, hook="input"):
    table, rules = f"inet links{next(tables)}", "".join(f"{it} drop\n" for it in matches)
    subprocess.check_call(["nft", f"table {table} {{\nchain c {{\ntype filter hook {hook} priority 0;\n{rules}}}\n}}"])
    try:
        yield
    finally:
        subprocess.check_call(["nft", "delete table " + table])


def packets_lost(c, mount, server, both_ways=True):
    """On the connections that the mount has to this server now. TCP delivers everything afterwards."""
    far = port(c, server)
    lines = subprocess.check_output(["ss", "-Htnp", f"dport = :{far}"], text=True).splitlines()
    near = ",".join(it.split()[3].rsplit(":", 1)[1] for it in lines if f"pid={c.pid(mount)}," in it)
    ways = [f"tcp sport {{{near}}} tcp dport {far}", f"tcp dport {{{near}}} tcp sport {far}"]
    return dropping(*ways[:1 + both_ways if near else 0])


@contextlib.contextmanager
def cut_off(c, mount):
    """It loses all its packets. It must run in a group of its own, so that everybody else can still dial."""
    assert (group := os.stat(f"/proc/{c.pid(mount)}").st_gid)
    with contextlib.ExitStack() as stack:
        stack.enter_context(dropping(f"meta skgid {group} tcp flags == syn", hook="output"))
        for n in range(3):
            stack.enter_context(packets_lost(c, mount, n))
        yield


@contextlib.contextmanager
def frozen(c, mount):
    c.signal(mount, signal.SIGSTOP)
    try:
        assert wait_until(lambda: is_stopped(c.pid(mount)))
        yield
    finally:
        c.signal(mount, signal.SIGCONT)
