"""A machine has been off since before the file system had keepers, and meets a copy of the store from that time."""
import glob
from harness import case, put
from helpers.lab import PATIENCE, wait_for
from helpers.stores import mount, put_back, stop
from keepers.older_stores import add_keepers
from stores.gone_back import NO_CLUSTER, SERVES, backed_up, first_of, machine

PROMISE = "D59"
SERVED = "a machine that has never run with keepers serves a copy from before them, which lacks a synced file"


def replace_the_machine_and_go_back(c):
    store = backed_up(c)
    at = machine(c, "first", "--trust-store", disk="new")
    assert first_of(c, "first", SERVES)
    add_keepers(c, store), put(mount(c, "node", at) + "/frame", b"synced")
    assert wait_for(lambda: glob.glob(c.dir + "/disk-new/*.keepers"), PATIENCE), "the server has not noted the keepers"
    stop(c, "mount-node"), stop(c, "first"), put_back(store)


def old_machine_serves(c):
    machine(c, "first")
    return first_of(c, "first", SERVES, b"damaged") == SERVES


@case(*NO_CLUSTER, bug="L1404")
def machine_that_knows_better_has_met_the_copy(c):
    replace_the_machine_and_go_back(c)
    machine(c, "first", disk="new")
    assert first_of(c, "first", SERVES) is None, "the machine that has run with keepers serves the copy"
    return SERVED if old_machine_serves(c) else None


@case(*NO_CLUSTER, bug="L1404", fails="always")
def no_machine_that_knows_better_has_started(c):
    """Every byte that the server can find is as it would be if the cluster had stopped when the copy was made."""
    replace_the_machine_and_go_back(c)
    return SERVED if old_machine_serves(c) else None
