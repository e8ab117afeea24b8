"""One user's locks on several machines, and the other users of their shard."""
import fcntl, os, subprocess
from harness import case, error_of, put
from helpers.users import ARTIST

FILES = 340
HOARD = f"""
import fcntl, os, sys
from concurrent.futures import ThreadPoolExecutor

def lock(number):
    fd = os.open(f"table{{number}}", os.O_RDONLY)
    for at in range(120):
        fcntl.lockf(fd, fcntl.LOCK_SH, 1, 2 * at)

with ThreadPoolExecutor(32) as pool:
    [pool.submit(lock, it) for it in range({FILES})]
print(flush=True), sys.stdin.read()
"""


@case("--servers", "1", "--mounts", "8", bug="S4650", promise="none")
def one_users_ranges_on_several_machines_refuse_everybodys_locks(c):
    """On each of seven mounts she takes 40,800 shared ranges, which is within her share there, or as many as she is given."""
    put(c.a + "/other", b"")
    for it in range(FILES):
        put(f"{c.a}/table{it}", b""), os.chmod(f"{c.a}/table{it}", 0o644)
    hoarders = [subprocess.Popen(["/usr/bin/python3", "-c", HOARD], stdin=subprocess.PIPE, stdout=subprocess.PIPE, user=ARTIST, cwd=f"{c.dir}/mnt/{it}") for it in range(1, 8)]
    assert all(it.stdout.readline() for it in hoarders)
    if error := error_of(fcntl.flock, os.open(c.a + "/other", os.O_RDWR), fcntl.LOCK_EX):
        return f"root's first lock, on another machine and of another file, gives {error}"
