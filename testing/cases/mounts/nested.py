"""A file system that is mounted on a directory of another."""
import os
from harness import BATON, case, run
from helpers.locks import kill_and_mount_again
from helpers.stores import mount, servers


@case("--servers", "1", bug="L1311", fails="always")
def restart_uncovers_the_directory_under_a_nested_mount(c):
    assert c.baton("volume", "create", "/renders") == 0
    inner = mount(c, "renders", servers(c)[0] + ":/renders")
    os.mkdir(out := c.a + "/out")
    assert run("mount", "--bind", inner, out) == 0
    is_done = lambda frame: run(BATON, "run", out, "--", "sh", "-ec", f"echo pixels >{out}/{frame}") == 0
    assert is_done("1") and os.path.exists(c.b + "/renders/1")
    kill_and_mount_again(c)
    if is_done("2") and not os.path.exists(c.b + "/renders/2"):
        return "a mount's restart detached another that lay within it, and a task's frame went into the directory beneath that"
