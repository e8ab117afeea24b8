"""After the store has gone back, `baton keepers repair` gives its logs the records that keepers still have."""
import contextlib, os, signal, time
from harness import case, get, put
from helpers.lab import wait_for
from helpers.stores import address, copy, frame, mount, put_back, said, servers, start, stop, stop_servers, up, within

PROMISE = "B16"
ONE = ("--servers", "1", "--mounts", "1", "--read-lease", "1s")


@contextlib.contextmanager
def paused_server(c):
    c.signal("server-0", signal.SIGSTOP), time.sleep(0.1)
    yield
    c.signal("server-0", signal.SIGCONT)


@case(*ONE, bug="L710")
def store_goes_back_under_a_server_with_keepers(c):
    """What is answered before the next drain shows the loss is on the keepers, and so is what the store has lost."""
    store = c.dir + "/store"
    put(c.a + "/older", frame("o"))
    assert said(c, "keepers", "repair", store) == (True, "No log has gone back.\n")
    with paused_server(c):
        copy(store, store + "-copy")
    os.mkdir(c.a + "/shot"), put(c.a + "/shot/small", b"synced"), put(c.a + "/shot/large", frame("l")), time.sleep(0.3)
    with paused_server(c):
        put_back(store)
    is_confirmed = within(2, put, c.a + "/on-top", b"synced") is None
    while "the store has gone back" not in said(c, "status")[1]:
        time.sleep(0.1)

    is_repaired, words = said(c, "keepers", "repair", store)
    if not is_repaired:
        return f"the log is not repaired: {words}"
    stop(c, "server-0", how=signal.SIGKILL)
    assert up(c) and (fresh := mount(c, "fresh", servers(c)[0]))
    if get(fresh + "/shot/small") != b"synced" or is_confirmed and get(fresh + "/on-top") != b"synced":
        return "a synced file is lost"
    assert get(fresh + "/older") == frame("o")
    assert within(30, get, fresh + "/shot/large") in ("EIO", frame("l")), "its block was only in the store"
    is_sound, words = said(c, "fsck", "--deep")
    assert not is_sound and "large" in words, words


def repair_after(c, change, why):
    store = c.dir + "/store"
    os.mkdir(c.a + "/shot"), put(c.a + "/shot/older", b"synced"), time.sleep(0.3)
    running = [it for it in ("server-0", "server-1") if c.is_running(it)]
    [c.signal(it, signal.SIGSTOP) for it in running], time.sleep(0.1), copy(store, store + "-copy")
    [c.signal(it, signal.SIGCONT) for it in running], change()
    stop_servers(c, signal.SIGKILL), put_back(store)
    is_repaired, words = said(c, "keepers", "repair", store)
    if is_repaired or get(store + "/index/0+") != get(store + "-copy/index/0+"):
        return f"the repair has gone ahead: {words}"
    assert why in words, words


@case(*ONE, bug="L1406")
def repair_of_a_store_from_before_a_shard(c):
    def add_a_shard():
        start(c, "server-1", "server", c.dir + "/store", "--name", "server-1", "--listen", address())
        assert wait_for(lambda: any(b" serving shard=1" in get(f"{c.dir}/log/server-{it}.log") for it in (0, 1)), 60)

    return repair_after(c, add_a_shard, "older than this whole log")


@case("--servers", "2", "--mounts", "1", "--read-lease", "1s", bug="L1407")
def repair_of_a_store_from_before_a_move(c):
    """The move leaves what has been written back to the pages, which the older store lacks."""
    def move():
        assert c.baton("move", "/shot", "--to", "server-1") == 0

    return repair_after(c, move, "a directory has moved")
