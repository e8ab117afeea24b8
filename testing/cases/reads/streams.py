"""How much a mount fetches for programs that read large files in order."""
import os, random, time
from harness import case, child, put
from helpers.traffic import MIB, on_loopback

PROMISE = "D15"
SMALL_CACHE = ("--gateways", "1", "--mount-options", "memory_cache=64MiB")


def times_fetched(c, streams, mib, folder=lambda: ""):
    """Programs on mount B each read a file of their own, with a pause after each MiB."""
    piece = random.randbytes(MIB)
    assert c.baton("volume", "create", "/v") == 0
    put(c.a + "/v/0", piece * mib)
    assert not any(c.baton("clone", "/v/0", f"/v/{number}") for number in range(1, streams))
    within, before = folder(), on_loopback()

    def stream(number):
        fd = os.open(f"{c.b}/v{within}/{number}", os.O_RDONLY)
        for _ in range(mib):
            assert os.read(fd, MIB) == piece
            time.sleep(0.01)

    assert not any(os.waitpid(pid, 0)[1] for pid in [child(stream, number) for number in range(streams)])
    if (times := (on_loopback() - before) / (streams * mib * MIB)) > 1.2:
        return f"{streams} streams fetched {times:.1f} times what they read"


@case(*SMALL_CACHE, bug="P3507")
def three_streams_push_each_others_read_ahead_out(c):
    return times_fetched(c, 3, 120)


@case(*SMALL_CACHE, bug="P3507")
def many_streams_push_each_others_read_ahead_out(c):
    return times_fetched(c, 12, 60)


@case(*SMALL_CACHE, bug="P3507")
def streams_of_a_snapshot_push_each_others_read_ahead_out(c):
    def snapshot():
        assert c.baton("snapshot", "create", "v@s") == 0
        return "/.snapshot/s"

    return times_fetched(c, 12, 60, snapshot)
