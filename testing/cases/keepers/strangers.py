"""Who may call a keeper, and what it refuses to start with."""
import os, shutil
from harness import case, get
from helpers.commands import command, must
from helpers.keepers import WITH_KEEPERS, arguments_of, kill, ring
from helpers.shards import address

PROMISE = "D46"
SMALL = (*WITH_KEEPERS, "--servers", "1", "--mounts", "0")


def option(c, name, flag):
    return (arguments := arguments_of(c, name))[arguments.index(flag) + 1]


@case(*SMALL, "--tls", bug="R1")
def only_readers_of_the_store_call_keepers(c):
    keeper = option(c, "keeper-0", "--listen")
    must(c, "credential", "issue", c.dir, "issued", "--role", "server", "--output", c.dir + "/credentials/issued.pem")
    for target, credential in [(keeper, None), (keeper, "admin"), (keeper, "mounts"), (keeper, "issued"), (keeper, "keeper-1"), (address(c, 0), "keeper-1")]:
        shown = ["--credential", f"{c.dir}/credentials/{credential}.pem"] * bool(credential)
        if command(c, "status", "--cluster", target, *shown)[0] == 0:
            return f"{target} admits a caller with the credential {credential}"
    shutil.copytree(c.dir + "/store", drill := c.dir + "/drill")
    if (words := command(c, "keepers", "list", drill)[1]).count("another copy of the store") != 3:
        return f"an operator of a copy of the store sees the original's keepers: {words}"
    if "DOWN" in (words := must(c, "keepers", "list", c.dir)):
        return f"the operator sees: {words}"


@case(*SMALL, bug="R1", promise="N71")
def keeper_that_must_not_start(c):
    """It says why, and leaves the ring as it is."""
    usual, path = arguments_of(c, "keeper-0"), ring(c, "keeper-0")

    def refusal(why, *changed):
        arguments = list(usual) + list(changed) * (changed[:1] == ("--size",))
        if changed:
            arguments[arguments.index(changed[0]) + 1] = changed[1]
        before = get(path)
        code, words = command(c, *arguments)
        if code == 0 or why not in words or not c.is_running("keeper-0") and get(path) != before:
            return f"with {changed}, `baton keeper` says: {words}"

    wrong = refusal("another keeper is using", "--listen", "127.0.0.1:7440")
    kill(c, "keeper-0")
    wrong = wrong or refusal("not this keeper's", "--name", "keeper-1") or refusal("cannot name", "--name", "../x")
    wrong = wrong or refusal("as a credential", "--credential", c.dir + "/cluster.json") or refusal("--size", "--size", "4GiB")
    wrong = wrong or refusal("cannot use", "--dir", c.dir + "/cluster.json") or refusal("cannot listen", "--listen", address(c, 0))
    os.truncate(path, 1000)
    return wrong or refusal("Move it away")
