"""Snapshots of files that are mapped for writing."""
import json, mmap, os, time
from harness import case, child, get, put
from helpers.commands import must

PROMISE = "N5"


@case("--servers", "1", bug="W445")
def snapshot_lacks_stores_into_a_mapping_and_counts_none(c):
    """Another process has the mapping, since a fork of this one would close the file and so flush it. Linux may write the page back at any time."""
    must(c, "volume", "create", "/v"), put(c.a + "/v/file", b"old" + bytes(4093))
    told, tell = os.pipe()

    def store():
        pages = mmap.mmap(os.open(c.a + "/v/file", os.O_RDWR), 4096)
        pages[:3] = b"new"
        os.write(tell, b"!"), time.sleep(99)

    child(store), os.read(told, 1)
    unflushed = json.loads(must(c, "snapshot", "create", "v@s", "--json"))["unflushed"]
    if not unflushed and get(c.b + "/v/.snapshot/s/file")[:3] != b"new":
        return "the snapshot has the old bytes, and `unflushed` is 0"
