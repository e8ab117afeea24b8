"""`baton status` concludes nothing from silence."""
import json
from harness import case
from helpers.commands import command, must
from helpers.processes import wait_until
from helpers.stores import address, start

PROMISE = "N53"


@case("--servers", "1", "--mounts", "0", "--keepers", "0", bug="W2180")
def status_makes_up_a_level_if_no_listed_address_answers(c):
    must(c, "format", "--without-keepers", store := c.dir + "/other")
    start(c, "other", "server", store, "--name", "other", "--listen", at := address(), "--advertise", at.replace(".1:", ".2:"))
    assert wait_until(lambda: "DOWN" in command(c, "status", "--cluster", at)[1], 60)
    words, report = must(c, "status", "--cluster", at), json.loads(must(c, "status", "--cluster", at, "--json"))
    if "Level" in words or "--advertise" not in words or report["level"] is not None:
        return f"status gives the level {report['level']}, and says {words}"
