"""More callers than a server has room for."""
import os, signal, time
from harness import case
from helpers.crowds import LEASES, Claims, crowd, start_again_under
from helpers.processes import wait_until

PROMISE = "D17"
REFUSAL = "has all the connections"


@case("--cache", "16MiB", *LEASES, bug="L3503", busy=True)
def stand_in_without_a_free_seat(c):
    start_again_under(c, "env", "BATON_MEMORY=384MiB")
    claims = Claims(c, server=1)
    crowd(c, 300), time.sleep(8)
    claims.come_last_after_the_death_of("server-1")
    assert wait_until(lambda: c.times_logged("server-*", REFUSAL)), "the stand-in is full"
    return claims.what_went_wrong()


@case("--tls", *LEASES, bug="H3505", busy=True)
def more_callers_than_descriptors(c):
    os.environ["BATON_CREDENTIAL"] = c.dir + "/credentials/admin.pem"
    start_again_under(c, "prlimit", "--nofile=512")
    claims = Claims(c, server=1)
    crowd(c, 700), time.sleep(8)
    claims.write(), c.signal("mount-1", signal.SIGKILL)
    why = claims.what_went_wrong()
    if c.times_logged("server-*", "Too many open files"):
        return "callers have taken all of a server's descriptors"
    assert c.times_logged("server-*", REFUSAL), "a server is full"
    return why
