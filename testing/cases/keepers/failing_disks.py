"""A keeper on a block device that fails some writes."""
import ctypes, os, re, shutil, signal, subprocess, time
from harness import case, get, libc, run
from helpers.commands import must
from helpers.keepers import heal, kill, ring
from helpers.lab import PATIENCE, wait_for

PROMISE = "B15"
BLOCK, PUNCH_A_HOLE = 4096, 3


def make_thin(image, path):
    """Takes the room of the file's unused blocks from the image, so that writing those fails once the image's own disk is full."""
    device, content = os.open(image, os.O_RDWR), get(path)
    extents = subprocess.check_output(["filefrag", "-e", f"-b{BLOCK}", path], text=True)
    for first, last, place in (map(int, it) for it in re.findall(r"^\s*\d+:\s*(\d+)\.\.\s*(\d+):\s*(\d+)", extents, re.M)):
        for block in range(first, last + 1):
            if not any(content[block * BLOCK:block * BLOCK + 64]):
                assert libc.fallocate(device, PUNCH_A_HOLE, ctypes.c_long((place + block - first) * BLOCK), ctypes.c_long(BLOCK)) == 0
    os.close(device)


@case("--mounts", "1", small="80m", bug="L3703")
def keeper_reads_its_disk_and_not_its_cache_after_a_failed_sync(c):
    home, image = os.path.dirname(ring(c, "keeper-0")), c.small + "/image"
    attach = ("mount", "-o", "loop", image, home)
    assert run("truncate", "-s", "64M", image) == 0
    assert run("mkfs.ext4", "-q", "-b", str(BLOCK), "-E", "lazy_itable_init=0,lazy_journal_init=0", image) == 0
    assert run("fallocate", "-l", "64M", image) == 0
    kill(c, "keeper-0"), shutil.move(home, c.dir + "/old"), os.mkdir(home)
    assert run(*attach) == 0
    try:
        assert run("cp", "--sparse=never", "-rT", c.dir + "/old", home) == 0 and run("sync", "-f", home) == 0
        heal(c), c.signal("keeper-0", signal.SIGSTOP), time.sleep(0.5)
        make_thin(image, ring(c, "keeper-0")), c.fill(), c.signal("keeper-0", signal.SIGCONT)
        assert wait_for(lambda: not c.is_running("keeper-0"), PATIENCE), "no sync has failed"
        os.unlink(c.small + "/filler"), heal(c)
        for number in range(50):
            os.mkdir(f"{c.a}/{number}")
        # A clean restart of its machine, which loses only the cache.
        kill(c, "keeper-0")
        assert wait_for(lambda: run("umount", home) == 0, PATIENCE) and run(*attach) == 0
        must(c, "up", c.dir)
    finally:
        run("umount", "-l", home)
    if c.times_logged("keeper-0", "the ring is damaged"):
        return "after more changes that it had synced, a clean restart found its ring damaged"
