"""Directories that an operator keeps on one server."""
import os, subprocess
from harness import BATON, case, put
from helpers.lab import wait_for

PROMISE = "N57"


@case(bug="P605", fails="always")
def directory_renamed_under_a_pin_stays_on_its_old_server(c):
    def has_moved():
        put(c.a + "/assets/v2/f", b"x")
        return b"server-1" in subprocess.check_output([BATON, "where", "/assets/v2", "--cluster", c.dir])

    os.mkdir(c.a + "/assets"), os.mkdir(c.a + "/staging")
    assert c.baton("move", "/staging", "--to", "server-2") == 0
    assert c.baton("pin", "/assets", "--to", "server-1") == 0
    os.rename(c.a + "/staging", c.a + "/assets/v2")
    if not wait_for(has_moved, 20):
        return "20 s after its rename under a pinned directory, it is still on another server"
