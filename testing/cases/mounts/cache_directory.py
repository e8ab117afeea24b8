"""A mount's cache on a local disk."""
import os, signal, time
from harness import Cluster, background, case, put, run

PROMISE = "D15"


@case("--servers", "1", "--mounts", "1", bug="H427")
def cache_directory_that_hangs_holds_reads(c):
    """The cache's disk is a frozen mount of a second cluster. The store has all the bytes."""
    disk, ended = Cluster(os.path.dirname(c.dir) + "/disk"), []
    os.mkdir(os.path.dirname(disk.dir))
    put(c.a + "/texture", os.urandom(8 << 20))
    try:
        assert disk.baton("up", disk.dir, "--servers", "1", "--mounts", "1") == 0 and c.baton("down", c.dir) == 0
        assert c.baton("up", c.dir, "--mount-options", f"memory_cache=1MiB,cache_dir={disk.a}/cache") == 0
        read = lambda: run("dd", f"if={c.a}/texture", "of=/dev/null", "iflag=direct", "bs=1M")
        assert read() == 0
        time.sleep(3)
        disk.signal("mount-0", signal.SIGSTOP)
        background(lambda: ended.append(read())).join(90)
        if ended != [0]:
            return "a read had not ended after 90 s, though servers and store were well"
    finally:
        disk.destroy()
