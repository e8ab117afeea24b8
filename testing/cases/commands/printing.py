"""What the commands print, and what they make of what a person types."""
import fcntl, json, os, re, subprocess, time
from harness import BATON, case, get, libc, put
from helpers.commands import beside, command, must
from helpers.constants import SHORT_LEASE

PROMISE = "none"
NAME = "shot\x1b]0;title\x07\x1b[2K\u202e\nserver-9  up"


def printed(c, *arguments, **environment):
    ran = subprocess.run([BATON, *arguments], env=os.environ | {"BATON_CLUSTER": c.dir} | environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120)
    return ran.returncode, ran.stdout.decode()


def issue(c, role):
    must(c, "credential", "issue", c.dir + "/store", role, "--role", role, cwd=(folder := beside(c, role)))
    return f"{folder}/{role}.pem"


@case(*SHORT_LEASE, bug="S3809")
def name_steers_the_operators_terminal(c):
    """The directory has been moved, and has a file that has lost a lock and a write."""
    must(c, "volume", "create", "/show"), os.mkdir(path := f"{c.a}/show/{NAME}")
    moved = printed(c, "move", path, "--to", "server-2")
    libc.prctl(15, b"\x1b[2J")
    fcntl.flock(fd := os.open(path + "/frame", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX), os.write(fd, b"x")
    c.expire()
    commands = [["status"], ["losses", c.a], ["du", "/show", "--depth", "1"], ["where", path], ["caps", path], ["stripe", path]]
    outputs = {it[0]: printed(c, *it)[1] for it in commands} | {"move": moved[1]}
    assert all("title" in outputs[it] for it in ("move", "du", "where", "caps", "stripe")), outputs
    if raw := [name for name, text in outputs.items() if re.search("[\x1b\x07\u202e]|^server-9", text, re.M)]:
        return f"a name's escape sequences or its line break are printed raw by {raw}"
    if "\x1b" in printed(c, "where", path + "/none")[1]:
        return "an error has a name's escape sequences"


@case("--tls", "--mounts", "0", bug="S3811")
def private_key_is_printed_if_it_is_given_in_place_of_its_path(c):
    text = get(issue(c, "read-write")).decode()
    key = text.split("BEGIN PRIVATE KEY-----")[1].split()[0]
    mount = ["mount", "127.0.0.1:9", beside(c, "point")]
    for arguments in (["du", "/"], ["du", "--help"], mount, ["mount", "--help"], ["keeper", "--help"]):
        if key in printed(c, *arguments, BATON_CREDENTIAL=text)[1]:
            return f"`baton {' '.join(arguments)}` prints the private key"


@case("--mounts", "0", bug="P3810")
def oversized_credential_or_password_is_read_whole(c):
    put(path := beside(c, "secrets") + "/huge", b"secret\n"), os.truncate(path, 512 << 20)
    for arguments in (["status", "--credential", path], ["web", "--listen", "127.0.0.1:0", "--password-file", path]):
        ran = subprocess.run(["timeout", "30", BATON, *arguments], env=os.environ | {"BATON_CLUSTER": c.dir}, capture_output=True, text=True)
        if ran.returncode != 1 or "longer than" not in ran.stderr:
            return f"`baton {arguments[0]}` ends with {ran.returncode} for a file of 512 MiB: {ran.stderr.strip()}"


@case("--mounts", "0", bug="W3607")
def number_with_a_point_is_misread(c):
    must(c, "volume", "create", "/show")
    if taken := [it for it in (("--quota", "1.5"), ("--files", "500.000")) if not command(c, "volume", "set", "/show", *it)[0]]:
        return f"these are taken: {taken}"


@case("--mounts", "0", bug="P4404")
def unknown_host_gets_the_advice_to_make_a_cluster(c):
    status, words = command(c, "status", "--cluster", "mds-z-invalid", cwd=beside(c, "empty"))
    if not status or "baton up" in words:
        return words


@case("--tls", bug="P3805")
def stripe_refuses_a_credential_that_may_act_as_root(c):
    must(c, "volume", "create", "/show"), os.mkdir(c.a + "/plain")
    credential = issue(c, "read-write")
    for path in ("/show", "/plain"):
        status, words = command(c, "stripe", path, "--names", "frames", "--credential", credential)
        if status:
            return words
    assert command(c, "stripe", "/show", "--off", "--credential", issue(c, "read-only"))[0]
    assert json.loads(must(c, "stripe", "/show", "--json"))["names"] == ["frames"]


@case(bug="P3109")
def deep_directory_gets_no_stripes_and_nothing_says_so(c):
    """Each directory on the way is the fortieth in its parent."""
    must(c, "volume", "create", path := "/show"), must(c, "stripe", "/show", "--names", "frames")
    for _ in range(6):
        for number in range(1, 41):
            os.mkdir(f"{c.a}{path}/{number}")
        path += "/40"
    os.mkdir(f"{c.a}{path}/frames")
    assert "stripes" not in must(c, "where", path)
    if "stripes" not in must(c, "where", path + "/frames"):
        return f"{path}/frames has no stripes, and `baton where` does not say so"


@case("--servers", "4", bug="W4203")
def drain_calls_a_server_empty_that_stands_in_for_another(c):
    def server():
        return json.loads(must(c, "where", "/", "--json"))["server"]

    c.signal("server-0", 9), put(c.a + "/frame", b"x")
    status, words = command(c, "drain", stand_in := server())
    if not status:
        return f"`drain` says {words!r} of the server that serves everything"
    must(c, "drain", "server-0"), must(c, "drain", stand_in)
    assert server() != stand_in


@case("--servers", "5", bug="P4403", fails="sometimes")
def drained_server_is_given_a_dead_ones_shard(c):
    """The servers race for the shard, and the one that is not drained may win by chance."""
    drained = ["server-1", "server-2", "server-3"]
    for name in drained:
        must(c, "drain", name)
    c.signal("server-0", 9), put(c.a + "/frame", b"x"), time.sleep(5)
    if (server := json.loads(must(c, "where", "/", "--json"))["server"]) in drained:
        return f"{server} is drained and server-4 is idle, but it stands in for server-0"


@case(bug="P3314", fails="always")
def limit_does_not_slow_changes_of_a_file_that_is_being_written(c):
    """A render notes its progress in an attribute of its output, as fast as it can."""
    os.write(os.open(c.a + "/frame", os.O_WRONLY | os.O_CREAT), b"x")
    must(c, "limit", "mount-0", "--requests", "1")
    until, calls = time.time() + 20, 0
    while time.time() < until and calls < 60:
        os.setxattr(c.a + "/frame", "user.progress", b"%d" % (calls := calls + 1))
    if calls == 60:
        return "a client that is limited to one request a second has made 60 changes in under 20 s"
