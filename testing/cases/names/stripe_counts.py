"""`stat` of a striped directory whose subdirectories keep changing."""
import itertools, os, signal
from harness import case, child
from helpers.commands import must
from helpers.processes import wait_until
from names.stripes import crowded

PROMISE = "N111"


def count_beside_changes(c, a, b, requests, looks):
    """There are always one or two subdirectories. The limit keeps the answers of the stripes apart."""
    os.mkdir(a + "/v100"), os.stat(b), must(c, "limit", "mount-1", "--requests", requests)

    def rotate():
        for number in itertools.count(100):
            os.mkdir(f"{a}/v{number + 1}"), os.rmdir(f"{a}/v{number}")

    rotating = child(rotate)
    try:
        assert wait_until(lambda: not os.path.exists(a + "/v100"))
        counts = {os.stat(b).st_nlink for _ in range(looks)}
    finally:
        os.kill(rotating, signal.SIGKILL), os.waitpid(rotating, 0)
    if not counts <= {3, 4}:
        return f"it has shown {sorted(counts)} links"


@case("--servers", "1", bug="W3106")
def striped_directory_shows_only_link_counts_that_it_has_had(c):
    must(c, "volume", "create", "/v"), must(c, "stripe", "/v", "--names", "frames"), os.mkdir(c.a + "/v/frames")
    return count_beside_changes(c, c.a + "/v/frames", c.b + "/v/frames", "10", 16)


@case("--read-lease", "8s", "--write-lease", "40s", bug="W3106")
def so_it_does_with_its_stripes_on_several_servers(c):
    """The long lease lets a pause outlast the stalls of a busy machine."""
    return count_beside_changes(c, *crowded(c), "200", 100)


@case(bug="W3106", fails="sometimes")
def so_it_does_to_a_mount_that_is_too_slow_for_a_pause(c):
    """It passes if the stripes' counts happen to stand still for two rounds."""
    return count_beside_changes(c, *crowded(c), "5", 3)
