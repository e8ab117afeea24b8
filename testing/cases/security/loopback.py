"""A cluster on loopback wants no credential of root, and one of every other user."""
import json, os, shutil, socket, struct, subprocess
from harness import BATON, case, error_of, get, put, run
from helpers.stores import frame, servers
from helpers.users import ARTIST, as_user, shared_folder

PROMISE = "D46"


def artist_runs(c, *arguments):
    os.chmod(os.path.dirname(c.dir), 0o755)
    command = [shutil.copy(BATON, c.small), *arguments, "--cluster", servers(c)[0]]
    return subprocess.run(command, user=ARTIST, group=ARTIST, extra_groups=[], cwd="/", env={}, capture_output=True, text=True, timeout=60, check=False)


@case(small="1G", bug="U28")
def another_user_removes_a_private_tree(c):
    os.mkdir(c.a + "/private", 0o700), put(c.a + "/private/script", b"the ending")
    said = artist_runs(c, "rm", "-f", "/private").stderr
    if why := error_of(get, c.b + "/private/script"):
        return f"a user with no rights ran baton rm, and root's private file gives {why}"
    if "credential" not in said:
        return f"the user was not told to get a credential, but {said!r}"


@case(small="1G", bug="U28")
def another_user_works_by_a_mount_or_with_a_credential(c):
    shared_folder(c.a + "/shared", 0o777)
    if why := as_user(ARTIST, c.a + "/shared", lambda: error_of(put, "frame", frame("a")))():
        return f"a user's write through root's mount gave {why}"
    assert run(BATON, "credential", "issue", c.dir + "/store", "ops", "--role", "admin", "--output", pem := c.small + "/ops.pem") == 0
    os.chown(pem, ARTIST, ARTIST)
    if (ran := artist_runs(c, "status", "--credential", pem)).returncode:
        return f"a user with an admin's credential was told {ran.stderr!r}"


def answer_to_a_survey(address, route):
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), timeout=30) as link:
        link.sendall(b"BATN" + struct.pack("<HHI", 20, route, 3) + bytes(3))
        answer = link.makefile("rb")
        return answer.read(struct.unpack("<8xI", answer.read(12))[0])


@case("--gateways", "1", bug="U28")
def another_user_calls_a_gateway_or_a_relay(c):
    gateway = json.loads(get(c.dir + "/cluster.json"))["gateways"][0]
    for way, call in {"a gateway": (gateway, 0xFFFF), "a relay": (servers(c)[0], 1)}.items():
        assert b"credential" not in answer_to_a_survey(*call)
        if b"credential" not in as_user(ARTIST, "/", lambda call=call: answer_to_a_survey(*call))():
            return f"a user with no credential got in by {way}"
