"""Giving a file system keepers, and changing them, under load."""
import os, shutil, time
from harness import WITHOUT_KEEPERS, case, get, put
from helpers.commands import command, must
from helpers.keepers import KEEPERS, SERVERS, WITH_KEEPERS, Load, arguments_of, commits_through, heal, kill, lose_disk, problems, start_keeper, status
from helpers.lab import PATIENCE, start, wait_for

PROMISE = "N108"


@case(*WITHOUT_KEEPERS, bug="R1")
def gaining_keepers(c):
    load = Load(c)
    must(c, "up", c.dir), must(c, "upgrade")
    if status(c)["level"] != 16 or not problems(c, "no_keepers"):
        return f"without keepers the level is {status(c)['level']}, and the problems are {problems(c)}"
    must(c, "up", c.dir, *WITH_KEEPERS)
    if not wait_for(lambda: not problems(c, "no_keepers"), PATIENCE):
        return "status still says that there are no keepers"
    if not commits_through(c) or status(c)["level"] != 18:
        return f"the logs have not gone over to the keepers: {status(c)['logs']}"
    if wrong := load.symptom("with the first keepers"):
        return wrong
    kill(c, *SERVERS), heal(c)
    return load.symptom("after the first takeovers from keepers") or load.end()


@case(*WITHOUT_KEEPERS, bug="R1")
def first_keepers_that_will_not_do(c):
    """The level stays as it was."""
    a, b, twin, d = (start_keeper(c, name, 7440 + it, name[0]) for it, name in enumerate(["a", "b", "b2", "d"]))
    kill(c, "server-2")
    for keepers, why in [((a, b), "on 3 machines"), ((a, b, twin), "on 3 machines"), ((a, b, "d=127.0.0.1:7449"), "d does not answer"),
                         ((a, b, "d=127.0.0.1:7440"), "another server or keeper"), ((a, a, b, d), "twice"), ((a, b, d), "server-2 does not answer")]:
        code, words = command(c, "keepers", "add", c.dir, *keepers)
        if code == 0 or why not in words or status(c)["level"] != 16:
            return f"adding {keepers} says: {words}"
    must(c, "up", c.dir), must(c, "keepers", "add", c.dir, a, b, d)
    if not commits_through(c, "abd"):
        return f"keepers that were started by hand are not used: {status(c)['logs']}"


@case(bug="R1")
def replacing_keepers(c):
    """First a dead one, then a living one. The last takeover has only the two new ones."""
    load = Load(c)
    kill(c, "keeper-0"), lose_disk(c, "keeper-0")
    if c.baton("keepers", "remove", c.dir, "keeper-0") == 0:
        return "one of three keepers can be removed"
    must(c, "keepers", "replace", c.dir, "keeper-0", start_keeper(c, "a", 7440))
    must(c, "keepers", "replace", c.dir, "keeper-1", start_keeper(c, "b", 7441)), kill(c, "keeper-1")
    if not commits_through(c, ["a", "b", "keeper-2"]):
        return f"the new keepers are not used: {status(c)['logs']}"
    kill(c, "keeper-2", "server-0")
    if wrong := load.symptom("with only new keepers"):
        return wrong
    must(c, "up", c.dir)
    if (names := [it["keeper"]["name"] for it in status(c)["keepers"]]) != ["a", "b", "keeper-2"]:
        return f"after `up` the keepers are {names}"
    return load.end()


@case("--keepers", "4", bug="R1")
def spare_keeper(c):
    load = Load(c)
    while not (members := [name for log in status(c)["logs"] for name in log["replication"]["members"]]):
        time.sleep(0.1)
    kill(c, member := members[0])
    if not commits_through(c, {*KEEPERS, "keeper-3"} - {member}):
        return f"the spare does not replace a dead member: {status(c)['logs']}"
    must(c, "keepers", "remove", c.dir, member), kill(c, "server-0")
    return load.symptom("after the dead keeper was removed") or load.end()


@case(*WITHOUT_KEEPERS, bug="R1", promise="D59")
def store_from_before_the_keepers(c):
    store = c.dir + "/store"
    must(c, "down", c.dir), shutil.copytree(store, store + ".old"), must(c, "up", c.dir, *WITH_KEEPERS)
    assert commits_through(c)
    must(c, "down", c.dir), shutil.rmtree(store), shutil.copytree(store + ".old", store)
    code, words = command(c, "up", c.dir)
    if code == 0 or "older copy" not in words or c.is_running("server-0"):
        return f"on a store from before its keepers, `up` says: {words}"


@case(bug="R1", promise="N70")
def backup_that_is_restored_twice_beside_running_keepers(c):
    store = c.dir + "/store"
    put(c.a + "/saved", b"old"), must(c, "down", c.dir), shutil.copytree(store, store + ".backup"), heal(c)
    for _ in range(2):
        put(c.a + "/newer", b"new"), kill(c, *SERVERS, "mount-0", "mount-1")
        shutil.rmtree(store), shutil.copytree(store + ".backup", store), must(c, "adopt", store, "--discard-newer", "--in-place")
        code, words = command(c, "up", c.dir)
        if code or not commits_through(c):
            return f"after `adopt`, `up` says: {words}"
        if os.listdir(c.b) != ["saved"] or get(c.b + "/saved") != b"old" or c.baton("fsck"):
            return f"the restored file system has {os.listdir(c.b)}"


@case("--tls", bug="H1405")
def all_keepers_are_replaced_at_once(c):
    """That can be faster than servers follow the list, so the commands must hand the note of the revocations on."""
    must(c, "credential", "issue", c.dir, "stolen", "--role", "admin", "--output", c.dir + "/stolen.pem")
    must(c, "credential", "revoke", c.dir, "stolen")
    load, new = Load(c), [start_keeper(c, name, 7440 + it) for it, name in enumerate("abc")]
    kill(c, "keeper-0")
    for old, its in zip(KEEPERS, new):
        must(c, "keepers", "replace", c.dir, old, its)
    arguments = [arguments_of(c, name) for name in SERVERS]
    kill(c, *KEEPERS[1:], "a", *SERVERS)
    for name, its in zip(SERVERS, arguments):
        start(c, name, *its)
    return load.symptom("with two of three new keepers, and restarted servers") or load.end()
