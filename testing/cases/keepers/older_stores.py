"""Servers that are started by hand, on a copy of the store from before it had keepers."""
from harness import case, put
from helpers.commands import must
from helpers.lab import start, wait_for
from helpers.stores import copy, mount, put_back, stop
from stores.gone_back import NO_CLUSTER, SERVES, first_of, formatted, machine

PROMISE = "D59"


def add_keepers(c, store):
    for number, name in enumerate("abc"):
        must(c, "credential", "issue", store, name, "--role", "keeper", "--output", credential := f"{c.dir}/{name}.pem")
        start(c, name, "keeper", "--credential", credential, "--name", name, "--listen", f"127.0.0.1:744{number}", "--dir", f"{c.dir}/{name}", "--machine", name)
        assert wait_for(lambda: c.times_logged(name, "keeping"), 30), "a keeper did not start"
    must(c, "keepers", "add", store, *(f"{name}=127.0.0.1:744{number}" for number, name in enumerate("abc")))


def newcomer_meets_the_copy(c, store):
    """It has only ever run with keepers, and has its disk. The keepers are running."""
    at = machine(c, "newcomer")
    assert first_of(c, "newcomer", b" serving shard=")
    put(mount(c, "node", at) + "/frame", b"synced")
    stop(c, "mount-node"), stop(c, "newcomer", "first"), put_back(store)
    machine(c, "newcomer")
    if first_of(c, "newcomer", b" serving shard=", b"waiting for another server") == b" serving shard=":
        return "a server that has run with keepers serves a copy from before them, which lacks a synced file"


@case(*NO_CLUSTER, bug="L1404")
def copy_from_before_the_first_start(c):
    copy(store := formatted(c), store + "-copy"), add_keepers(c, store)
    return newcomer_meets_the_copy(c, store)


@case(*NO_CLUSTER, bug="L1404")
def copy_from_before_the_keepers(c):
    store = formatted(c)
    machine(c, "first"), first_of(c, "first", SERVES), stop(c, "first"), copy(store, store + "-copy")
    machine(c, "first"), first_of(c, "first", SERVES), add_keepers(c, store)
    return newcomer_meets_the_copy(c, store)
