"""The options and paths that a mount is given."""
import json, os, subprocess
from harness import BATON, case, error_of, get, put, run
from helpers.locks import address_of
from helpers.processes import wait_until
from helpers.stores import mount, servers

PROMISE = "N47"


def output_of(*arguments):
    return subprocess.run([BATON, *arguments], capture_output=True, text=True, timeout=60).stdout


@case("--servers", "1", "--mounts", "1", bug="W95")
def one_mount_inside_another(c):
    assert run(BATON, "up", other := c.dir + "2", "--servers", "1", "--mounts", "0") == 0
    address = json.loads(get(other + "/cluster.json"))["servers"][0]
    os.mkdir(inner := c.a + "/archive"), os.mkdir(c.a + "/shot")
    assert run(BATON, "mount", address, inner, "--name", "inner", "--background", "--log", c.dir + "/log/inner.log") == 0
    os.mkdir(inner + "/shot")
    assert run(BATON, "pin", c.a + "/shot", "--to", "server-0") == 0
    if "pinned" in output_of("status", "--cluster", address):
        return "`pin` of a path in the outer mount pinned a directory of the inner one"
    os.fsync(fd := os.open(inner + "/f", os.O_WRONLY | os.O_CREAT))
    os.write(fd, b"x" * 1000)
    assert run(BATON, "evict", "inner", "--cluster", address) == 0
    if error_of(os.fsync, fd) and inner + "/f" not in (said := output_of("losses", inner)):
        return f"after a loss on the inner mount, `losses` said {said!r}"


@case("--servers", "1", bug="H43", promise="D15")
def mount_is_named_by_a_path_through_itself(c):
    os.mkdir(path := c.dir + "/mnt/film")
    subprocess.Popen([BATON, "mount", address_of(c), "../film"], cwd=path)
    put(c.a + "/frame", b"")
    # A look at a mount that answers nothing would hang.
    if not wait_until(lambda: run("timeout", "-sKILL", "1", "test", "-e", path + "/frame") == 0, 20):
        return "a mount that was started in its own mountpoint, as ../film, never answered"


@case("--servers", "1", bug="H43", promise="D15")
def mount_is_named_by_a_link_through_itself(c):
    os.mkdir(path := c.dir + "/mnt/film"), os.symlink("mnt/film/../film", link := c.dir + "/link")
    subprocess.Popen([BATON, "mount", address_of(c), link])
    put(c.a + "/frame", b"")
    if not wait_until(lambda: run("timeout", "-sKILL", "1", "test", "-e", path + "/frame") == 0, 20):
        return "a mount whose mountpoint was named by a link to film/../film never answered"


@case("--servers", "1", "--mounts", "0", "--tls", bug="W108", promise="N99")
def second_mount_with_another_credential_or_other_options(c):
    os.makedirs(path := c.dir + "/mnt/node")

    def mounts(name, *options):
        pem = f"{c.dir}/{name}.pem"
        assert os.path.exists(pem) or c.baton("credential", "issue", c.dir, "farm", "--role", "read-write", "--output", pem) == 0
        return run(BATON, "mount", "--background", servers(c)[0], path, "--log", c.dir + "/log/node.log", "--credential", pem, *options) == 0

    assert mounts("old") and mounts("old"), "that is what `mount -a` does"
    if mounts("new") or mounts("old", "-o", "ro"):
        return "a second mount with another credential or other options succeeded, and changed nothing"


@case("--servers", "1", "--mounts", "0", "--tls", bug="W108", promise="N99")
def credential_from_a_pipe(c):
    os.makedirs(c.dir + "/mnt", exist_ok=True)
    assert c.baton("credential", "issue", c.dir, "farm", "--role", "read-write", "--output", pem := c.dir + "/farm.pem") == 0
    if not mount(c, "node", servers(c)[0], "--credential", "/dev/fd/7", prefix=["bash", "-c", f'exec "$@" 7< <(cat {pem})', "-"]):
        return f"the mount has ended: {get(c.dir + '/log/mount-node.log')[-120:]}"


@case("--mounts", "1", bug="W95")
def path_that_climbs_from_a_symbolic_link(c):
    os.makedirs(c.a + "/a/b/c"), os.symlink("a/b/c", c.a + "/link")
    where = lambda path: run("env", "-u", "BATON_CLUSTER", BATON, "where", path)
    assert where(c.a + "/a") == 0
    if where(c.a + "/link/../.."):
        return "`baton where` does not find it"
