"""`stat` of a striped directory whose subdirectories keep changing."""
import itertools, os, signal
from harness import case, child
from helpers.commands import must
from helpers.processes import wait_until

PROMISE = "N111"


@case("--servers", "1", bug="W3106")
def striped_directory_shows_only_link_counts_that_it_has_had(c):
    """There are always one or two subdirectories. The limit keeps the answers of the stripes apart."""
    must(c, "volume", "create", "/v"), must(c, "stripe", "/v", "--names", "frames"), os.makedirs(c.a + "/v/frames/v100")
    os.stat(c.b + "/v/frames"), must(c, "limit", "mount-1", "--requests", "10")

    def rotate():
        for number in itertools.count(100):
            os.mkdir(f"{c.a}/v/frames/v{number + 1}"), os.rmdir(f"{c.a}/v/frames/v{number}")

    rotating = child(rotate)
    try:
        assert wait_until(lambda: not os.path.exists(c.a + "/v/frames/v100"))
        counts = {os.stat(c.b + "/v/frames").st_nlink for _ in range(16)}
    finally:
        os.kill(rotating, signal.SIGKILL), os.waitpid(rotating, 0)
    if not counts <= {3, 4}:
        return f"it has shown {sorted(counts)} links"
