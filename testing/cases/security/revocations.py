"""Credentials that are revoked."""
import contextlib, os, shutil, subprocess, time
from harness import BATON, case, error_of, get, put, run
from helpers.buckets import Bucket, bucket
from helpers.stores import ALONE, address, elsewhere, frame, mount, said, servers, start, stop, within

PROMISE = "N78"


@case("--servers", "1", "--mounts", "0", small="500M", bug="S35", promise="D49")
def revocation_by_root_in_the_store_of_another_user(c):
    """The server runs as the package's unit does."""
    user, pem = ["setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups", shutil.copy(BATON, c.small)], c.small + "/farm.pem"
    os.chmod(os.path.dirname(c.dir), 0o755), os.makedirs(c.dir + "/mnt", exist_ok=True)
    assert run(*user, "format", "--without-keepers", store := c.small + "/store") == 0
    assert run(*user, "credential", "issue", store, "farm", "--role", "read-write", "--output", pem) == 0
    server = subprocess.Popen([*user, "server", store, "--name", "a", "--listen", at := address(), "--tls=on"], stderr=subprocess.PIPE)
    assert any(b" serving shard=" in line for line in server.stderr)
    node = mount(c, "node", at, "--credential", pem, "--direct")
    put(node + "/frame", frame("p"))
    assert run(BATON, "credential", "revoke", store, "farm") == 0
    deadline = time.time() + 15
    while not error_of(put, node + "/after", b"x"):
        if time.time() > deadline:
            return "root revoked a credential, and 15 s later its mount still writes"
        time.sleep(0.1)
    if roots := subprocess.run(["find", store, "-user", "0", "-not", "-name", "_draft-*"], capture_output=True, text=True).stdout.split():
        return f"a mount has left {roots} to root, so the servers cannot read or delete them"


@case("--servers", "1", "--mounts", "0", bug="S35")
def revocation_that_a_server_may_not_read(c):
    """The bucket refuses `authority` to the server's key alone."""
    url, apply, pem = bucket(c), Bucket.apply, c.dir + "/farm.pem"
    assert run(BATON, "format", "--without-keepers", url) == 0 and run(BATON, "credential", "issue", url, "farm", "--role", "read-write", "--output", pem) == 0
    put(c.dir + "/server.env", get(c.dir + "/s3.env").replace(b"KEY_ID=a", b"KEY_ID=server"))
    start(c, "s3", "server", url, "--name", "s3", "--listen", at := address(), "--keyless", "--tls=on", prefix=elsewhere(c.dir + "/server.env", c.dir + "/s3.env"))
    while b" serving shard=" not in get(c.dir + "/log/s3.log"):
        time.sleep(0.1)
    node = mount(c, "node", at, "--credential", pem)
    is_refused = lambda key, headers: key.endswith("/authority") and "Credential=server/" in headers["Authorization"]
    Bucket.apply = classmethod(lambda _, method, key, headers, body: (403, {}, b"") if is_refused(key, headers) else apply(method, key, headers, body))
    assert run(BATON, "credential", "revoke", url, "farm") == 0
    time.sleep(5)
    if not within(10, put, node + "/after", b"x"):
        return "5 s after a revocation, its mount still writes"


@case("--servers", "1", "--mounts", "0", bug="S35")
def revocation_of_which_the_store_is_silent_to_one_server(c):
    url, apply, pem = bucket(c), Bucket.apply, c.dir + "/farm.pem"
    assert run(BATON, "format", "--without-keepers", url) == 0 and run(BATON, "credential", "issue", url, "farm", "--role", "read-write", "--output", pem) == 0
    put(c.dir + "/server.env", get(c.dir + "/s3.env").replace(b"KEY_ID=a", b"KEY_ID=server"))
    at = {"deaf": address(), "other": address()}
    for name, keys in ("deaf", "/server.env"), ("other", "/s3.env"):
        start(c, name, "server", url, "--name", name, "--listen", at[name], "--keyless", "--tls=on", prefix=elsewhere(c.dir + keys, c.dir + "/s3.env"))
        while b" serving shard=" not in get(f"{c.dir}/log/{name}.log"):
            time.sleep(0.1)
    node = mount(c, "node", at["deaf"], "--credential", pem)
    put(node + "/before", b"x")
    is_silent = lambda key, headers: key.endswith("/authority") and "Credential=server/" in headers["Authorization"]
    Bucket.apply = classmethod(lambda _, method, key, headers, body: (503, {}, b"") if is_silent(key, headers) else apply(method, key, headers, body))
    assert run(BATON, "credential", "revoke", url, "farm") == 0
    deadline = time.time() + 45
    while not within(10, put, node + "/after", b"x"):
        if time.time() > deadline:
            return "45 s after a revocation, its mount still writes"
        time.sleep(0.1)


@case(*ALONE, "--tls", bug="H110", promise="D72")
def statfs_of_an_idle_mount_after_a_revocation(c):
    assert c.baton("credential", "issue", c.dir, "farm", "--role", "read-write", "--output", pem := c.dir + "/farm.pem") == 0
    os.statvfs(node := mount(c, "node", servers(c)[0], "--credential", pem, "--keyless"))
    assert c.baton("credential", "revoke", c.dir, "farm") == 0
    time.sleep(8)
    if within(20, os.statvfs, node) == "a hang":
        return "statfs hangs on a mount whose credential has been revoked"


@case("--servers", "1", "--mounts", "1", "--tls", bug="W105", promise="N87")
def losses_after_a_revocation(c):
    assert c.baton("credential", "issue", c.dir, "farm", "--role", "read-write", "--output", pem := c.dir + "/farm.pem") == 0
    node = mount(c, "node", servers(c)[0], "--credential", pem, "--machine", "node")
    fd, written = os.open(node + "/render.log", os.O_WRONLY | os.O_CREAT), 0
    assert c.baton("credential", "revoke", c.dir, "farm") == 0
    with contextlib.suppress(OSError):
        while True:
            written += os.write(fd, b"x")
            time.sleep(0.001)
    is_listed = "render.log" in said(c, "losses", node)[1]
    error_of(os.close, fd), stop(c, "mount-node")
    is_named = b"render.log" in get(c.dir + "/log/mount-node.log")
    if (lost := written - len(get(c.a + "/render.log"))) > 0 and not (is_listed and is_named):
        return f"a revocation lost {lost} bytes, and their file is {'' if is_listed else 'not '}listed and {'' if is_named else 'not '}logged"
