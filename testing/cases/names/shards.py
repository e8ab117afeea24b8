"""Changes of names that involve several shards."""
import base64, hashlib, os, random, signal, socket, ssl, struct, time
from harness import BATON, background, case, child, error_of, get, put, run
from helpers.constants import IN_MEMORY
from helpers.shards import BOUND, address, directory, extra_mount, freeze_a_reader, mount
from helpers.stores import refuse_log, within

PROMISE = "D15"


def waited(call, patience):
    began, thread = time.time(), background(call)
    thread.join(patience)
    return time.time() - began


def credential(c, name, role):
    assert run(BATON, "credential", "issue", c.dir + "/store", name, "--role", role, "--output", pem := f"{c.dir}/{name}.pem") == 0
    return pem


def farm_mount(c):
    """One more mount, with the kind of credential that a farm is meant to have."""
    os.umask(0)
    os.chmod(c.a, 0o777)
    return extra_mount(c, "farm", "--credential", credential(c, "farm", "root-squashed"))


def as_a_user(where, function):
    """Runs it there as user 5000. Returns a function that says whether it has ended within so many seconds."""
    def work():
        os.chdir(where)
        os.setgid(5000), os.setuid(5000)
        function()

    pid = child(work)
    return lambda seconds: waited(lambda: os.waitpid(pid, 0), seconds) < seconds


@case("--tls", "--mounts", "1", bug="H4")
def rename_into_a_removed_directory(c):
    farm = farm_mount(c)
    os.mkdir(c.a + "/shot"), os.mkdir(c.a + "/other"), put(c.a + "/frame", b"x"), put(c.a + "/second", b"x")

    def publish():
        shot = os.open("shot", os.O_RDONLY)
        time.sleep(2)
        error_of(lambda: os.rename("frame", "frame", dst_dir_fd=shot))

    has_ended = as_a_user(farm, publish)
    time.sleep(1)
    os.rmdir(c.a + "/shot")
    if not has_ended(40):
        is_free = as_a_user(farm, lambda: os.rename("second", "other/second"))(10)
        return "a rename into a directory that another mount had removed had not ended after 40 s" + ("" if is_free else ", and another rename on its mount waits behind it")


@case("--tls", "--mounts", "1", bug="H4")
def link_of_a_file_that_is_being_replaced(c):
    farm = farm_mount(c)
    os.mkdir(c.a + "/backup")
    end = time.time() + 15

    def replace():
        os.close(os.open(c.a + "/new", os.O_CREAT, 0o666))
        os.rename(c.a + "/new", c.a + "/latest")

    def back_up():
        while time.time() < end:
            error_of(os.link, "latest", "backup/latest")
            error_of(os.unlink, "backup/latest")

    replace()
    has_ended = as_a_user(farm, back_up)
    while time.time() < end:
        replace()
    if not has_ended(40):
        return "a link of a file that another mount had just replaced had not ended after 40 s"


def varint(number):
    return bytes([number & 127 | 128]) + varint(number >> 7) if number > 127 else bytes([number])


def say_as_a_new_session(where, version, context, shard, *messages):
    """What a modified client does. It waits for an answer to its greeting, and for one to the last message."""
    with socket.create_connection(where, timeout=10) as plain:
        plain.sendall(b"BATS" + version + b"\xff\xff")
        plain.recv(8)
        with context.wrap_socket(plain) as link:
            session = int.from_bytes(hashlib.sha256(secret := os.urandom(16)).digest()[:8], "little")
            framed = lambda message: struct.pack("<I", len(message)) + message
            link.sendall(framed(b"\0\1" + varint(shard) + varint(session) + b"\1x\1" + secret))
            link.recv(1 << 16), link.recv(1 << 16)
            link.sendall(b"".join(map(framed, messages)))
            link.recv(1 << 16)


@case("--tls", "--mounts", "1", bug="S2", promise="D47")
def move_after_long_watermarks(c):
    c.baton("balancer", "off")
    directory(c, "first", 0), directory(c, "shot", 1)
    put(c.a + "/shot/frame", b"synced")
    # OpenSSL reads only the older form of the key.
    certificates, key = get(pem := credential(c, "backup", "read-only")).decode().split("-----BEGIN PRIVATE KEY-----")
    key = bytes.fromhex("302e020100300506032b657004220420") + base64.b64decode(key.split("-----")[0])[16:48]
    put(pem, f"{certificates}-----BEGIN PRIVATE KEY-----\n{base64.b64encode(key).decode()}\n-----END PRIVATE KEY-----\n".encode())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(pem)
    # These are ToShard::Answered, with as many stragglers as it may have, and ToShard::Renew.
    first = 1 << 63
    answered, renew = b"\x0a" + varint(first + 65536) + varint(65536) + b"".join(varint(first + n) for n in range(65536)), b"\1\1"
    for shard in 0, 1:
        with socket.create_connection(where := tuple(address(c, shard).split(":"))) as probe:
            probe.sendall(b"BATS\0\0\xff\xff")
            version = probe.recv(8)[4:6]
        for _ in range(240):
            try:
                say_as_a_new_session(where, version, context, shard, answered, renew)
            except OSError:
                break
    assert c.baton("credential", "revoke", c.dir + "/store", "backup") == 0
    time.sleep(3)
    # The balancer makes such moves by itself.
    c.baton("move", "/first", "--to", "server-1", seconds=30)
    time.sleep(5)
    c.baton("move", "/shot", "--to", "server-2", seconds=15)
    if waited(lambda: get(c.a + "/shot/frame"), 45) > 40:
        return "a synced file could not be read in 45 s after its move, although the read-only credential that had sent long watermarks was revoked"


@case(bug="H18")
def listing_among_renames_from_another_shard(c):
    # Each write to the store now takes about 10 ms, as it does over a network.
    put(c.dir + "/slow.c", b"#include <unistd.h>\n#include <sys/syscall.h>\nint fsync(int fd) { usleep(5000); return syscall(SYS_fsync, fd); }")
    assert run("cc", "-shared", "-fPIC", "-o", c.dir + "/slow.so", c.dir + "/slow.c") == 0 and c.baton("down", c.dir) == 0
    assert run("env", f"LD_PRELOAD={c.dir}/slow.so", BATON, "up", c.dir, "--mounts", "49") == 0
    c.baton("balancer", "off")
    directory(c, "shot", 1), directory(c, "scratch", 2)

    def publish(number):
        while True:
            for here, there in ("scratch", "shot"), ("shot", "scratch"):
                time.sleep(random.random() * 0.02)
                os.rename(f"{mount(c, number)}/{here}/{number}", f"{mount(c, number)}/{there}/{number}")

    for number in range(1, 49):
        put(f"{c.a}/scratch/{number}", b"")
    for number in range(1, 49):
        child(publish, number)
    for _ in range(12):
        time.sleep(1)
        if (took := waited(lambda: os.listdir(c.a + "/shot"), 30)) > 1.5 * BOUND:
            return f"with no fault, a listing of at most 48 names waited {took:.0f} s or more"


@case("--mounts", "4", bug="H19")
def rename_behind_a_dead_loser(c):
    put(c.a + "/name", b""), put(c.a + "/one", b""), put(c.a + "/other", b"")
    time.sleep(4)
    # A frozen reader lines up a removal and then a rename, so that the rename loses its race.
    freeze_a_reader(c, "/name")

    def come_and_go():
        while True:
            error_of(os.unlink, c.b + "/name")
            time.sleep(0.05)
            error_of(lambda: os.close(os.open(c.b + "/name", os.O_CREAT)))
            time.sleep(0.05)

    child(come_and_go)
    time.sleep(0.3)
    child(os.rename, mount(c, 3) + "/one", mount(c, 3) + "/name")
    time.sleep(0.5)
    c.signal("mount-3", signal.SIGSTOP)
    time.sleep(6)
    if waited(lambda: os.rename(c.a + "/other", c.a + "/name"), 45) > 40:
        return "a rename had not ended after 45 s, behind the turn of a mount that had been frozen for longer"


@case(*IN_MEMORY, small="256M", bug="W15", promise="D4", twin=True)
def mode_of_a_directory_that_is_kept(c):
    os.mkdir(c.a + "/private", 0o755)
    mend = refuse_log(c, 0)
    try:
        if within(5, os.chmod, c.a + "/private", 0o700):
            return None
        time.sleep(3)
        if not error_of(os.stat, c.b + "/private") and (mode := os.stat(c.b + "/private").st_mode & 0o777) != 0o700:
            return f"chmod 700 had returned, and another mount's stat then gave {mode:o}"
    finally:
        mend()
