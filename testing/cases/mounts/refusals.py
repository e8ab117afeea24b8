"""What a mount's commands advise when they refuse."""
import os, signal, subprocess
from harness import BATON, case
from helpers.processes import wait_until
from helpers.stores import servers

PROMISE = "none"


def refusal_of(*command):
    ran = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert ran.returncode, f"{command} succeeded"
    return ran.stderr


@case("--servers", "1", "--mounts", "1", bug="P2173")
def refusals_of_a_mount_mislead(c):
    os.symlink(BATON, helper := c.dir + "/mount.baton"), os.mkdir(path := c.dir + "/mnt/film")
    server = servers(c)[0]
    said = {
        "mount option `hard` is unknown": refusal_of(helper, server, path, "-o", "rw,hard"),
        "did you mean `sync_close`": refusal_of(helper, server, path, "-o", "sync_clsoe"),
        "'--hard'": refusal_of(BATON, "mount", server, path, "-o", "ro", "--hard"),
        "write 127.0.0.1:/moana": refusal_of(helper, "127.0.0.1:moana", path),
        f"write {server}:/moana": refusal_of(helper, server + ":moana", path),
        "`mount -o replace`": refusal_of(helper, server, c.a, "-o", "remount,replace"),
        "network namespace": refusal_of("unshare", "--net", BATON, "losses", c.a),
    }
    c.signal("mount-0", signal.SIGKILL)
    assert wait_until(lambda: not c.is_running("mount-0"))
    said["is dead"] = refusal_of(BATON, "losses", c.a)
    if lacking := [advice for advice, text in said.items() if advice not in text]:
        return f"the refusals do not say {lacking}"
