"""The store has lost a piece of a log that keepers commit, and there is no whole copy."""
import glob, os, time
from harness import case, put
from helpers.commands import must
from helpers.stores import settle_on_pages, within

PROMISE = "D58"
ONE = ("--servers", "1", "--mounts", "1", "--read-lease", "1s")


def adopted_without(c, pattern):
    store = c.dir + "/store"
    put(c.a + "/old", b"on a page"), settle_on_pages(c)
    for number in range(4):
        put(f"{c.a}/{number}", b"x" * 14_000), time.sleep(0.2)
    must(c, "down", c.dir)
    os.unlink(lost := max(glob.glob(f"{store}/{pattern}+")))
    assert c.baton("adopt", store, "--discard-newer", "--in-place") != 0
    must(c, "adopt", store, "--discard-newer", "--in-place", "--accept-incomplete")
    if c.baton("up", c.dir, seconds=20) or "old" not in (within(20, os.listdir, c.a) or ()):
        return f"after `adopt --accept-incomplete`, a store without {os.path.relpath(lost, store)} is still not served"


@case(*ONE, bug="H1408")
def store_that_has_lost_a_run(c):
    return adopted_without(c, "run/0/*")


@case(*ONE, bug="H1408")
def store_that_has_lost_an_index(c):
    return adopted_without(c, "index/0")
