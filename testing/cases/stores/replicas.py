"""Disks of Ceph that rot."""
import os, subprocess
from harness import case, get, put
from helpers.lab import ALONE, Lab, sh

PROMISE = "D50"


@case(*ALONE, bug="H311")
def read_of_a_block_with_one_bad_replica(c):
    lab, files = Lab(c).on_ceph().up(servers=1, mounts=2), {f"/frame{n}": os.urandom(256 << 10) for n in range(30)}
    for name, data in files.items():
        put(c.a + name, data)
    blocks = [it for it in sh("rados -p film ls").split() if it.startswith("data/i") and lab.daemon_of(it) != 0]
    starts = {subprocess.check_output(["rados", "-p", "film", "get", it, "-"])[:32] for it in blocks}
    disk = os.open(c.dir + "/ceph/osd.0/block", os.O_RDWR)
    assert (rotten := [at for at in range(0, 1 << 30, 4096) if os.pread(disk, 32, at) in starts]), "no block was found on the disk"
    for at in rotten:
        os.pwrite(disk, bytes([os.pread(disk, 1, at)[0] ^ 1]), at)
    os.fsync(disk)
    if any(get(c.b + name) != data for name, data in files.items()):
        return "a read gave wrong bytes"
    if b"FAILED ceph_assert" in get(c.dir + "/ceph/log/osd.0.log"):
        return "reading the files made a daemon of Ceph abort"
