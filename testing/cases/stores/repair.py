"""After the store has gone back, `baton keepers repair` gives its logs the records that keepers still have."""
import contextlib, os, signal, time
from harness import case, get, put
from helpers.stores import copy, frame, mount, put_back, said, servers, stop, up, within

KEEPERS = ("--keepers", "3", "--servers", "1", "--mounts", "1", "--read-lease", "1s")


@contextlib.contextmanager
def paused_server(c):
    c.signal("server-0", signal.SIGSTOP), time.sleep(0.1)
    yield
    c.signal("server-0", signal.SIGCONT)


@case(*KEEPERS, bug="L710")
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
