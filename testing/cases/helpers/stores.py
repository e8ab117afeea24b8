"""Starting, stopping, copying and adopting stores."""
import contextlib, errno, fcntl, glob, json, os, signal, socket, struct, subprocess, tempfile, time
from harness import BATON, background, get, put, run
from helpers.processes import wait_until

SPLIT = ("--store", "{dir}/meta,data={dir}/data")
WRITE_BACK = 13  # A changed directory is written to its pages after 10 s.
FS_IOC_SETFLAGS, FS_IMMUTABLE_FL = 0x40086602, 0x10
ALONE = ("--servers", "1", "--mounts", "1", "--read-lease", "500ms")


def frame(letter, size=300_000):
    """Long enough to be kept in a block."""
    return letter.encode() * size


def within(seconds, function, *arguments):
    """What the call returns, or the name of its errno, or "a hang"."""
    outcome = ["a hang"]

    def call():
        try:
            outcome[0] = function(*arguments)
        except OSError as error:
            outcome[0] = errno.errorcode[error.errno]

    background(call).join(seconds)
    return outcome[0]


def shown(outcome):
    return outcome if isinstance(outcome, str) else f"{len(outcome)} bytes of {outcome[:1].decode(errors='replace')!r}"


def address():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return "127.0.0.1:%d" % probe.getsockname()[1]


def servers(c):
    return json.loads(get(c.dir + "/cluster.json"))["servers"]


def elsewhere(*paths):
    """Runs a command as on another machine, where each second path leads to what is at the first."""
    binds = "".join(f"mount --bind {real} {path} && " for real, path in zip(paths[::2], paths[1::2]))
    return ["unshare", "-m", "sh", "-c", binds + 'exec "$@"', "-"]


def start(c, name, *arguments, prefix=()):
    """A further process, which the harness ends along with the cluster."""
    with open(f"{c.dir}/log/{name}.log", "ab") as log:
        process = subprocess.Popen([*prefix, BATON, *arguments], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    put(f"{c.dir}/run/{name}.pid", b"%d" % process.pid)
    return process


def mount(c, name, seeds, *options, prefix=()):
    """The path of a further mount, or None if it does not start."""
    os.mkdir(path := f"{c.dir}/mnt/{name}")
    process = start(c, "mount-" + name, "mount", seeds, path, *options, prefix=prefix)
    for _ in range(200):
        time.sleep(0.1)
        if process.poll() is not None:
            return None
        # A process that is ending has no mounts to show.
        with contextlib.suppress(OSError):
            if f" {path} ".encode() in get(f"/proc/{process.pid}/mountinfo"):
                return f"/proc/{process.pid}/root{path}" if prefix else path


def stop(c, *names, how=signal.SIGTERM):
    for name in names:
        if c.is_running(name):
            c.signal(name, how)
    while any(map(c.is_running, names)):
        time.sleep(0.05)
    time.sleep(0.3)


def stop_servers(c, how=signal.SIGTERM):
    stop(c, "server-0", "server-1", "server-2", how=how)


def stop_all_but_the_keepers(c):
    """For servers that are then started by hand."""
    stop(c, "mount-0", "mount-1"), stop_servers(c)


def up(c, seconds=40):
    return c.baton("up", c.dir, seconds=seconds) == 0


def copy(source, target):
    subprocess.check_call(["cp", "-aT", source, target])


def back_up(c, *folders):
    """As recovery.md asks: every server is stopped for the copy, and then started again."""
    assert c.baton("down", c.dir) == 0
    for folder in folders:
        copy(f"{c.dir}/{folder}", f"{c.dir}/{folder}-copy")
    assert up(c)


def put_back(store):
    """Its objects become those of its copy, and the store itself stays where it is."""
    for path in glob.glob(store + "/**/*+", recursive=True):
        os.unlink(path)
    copy(store + "-copy", store)


def replace_the_machines(c, trusts_store=True):
    """The servers that start from now on have no note of how far the logs had come."""
    os.environ |= {"STATE_DIRECTORY": tempfile.mkdtemp(dir=c.dir), "BATON_TRUST_STORE": str(int(trusts_store))}


def adopt(url):
    return run(BATON, "adopt", url, "--discard-newer") == 0


def records(metadata, shard=0):
    return sorted(glob.glob(f"{metadata}/log/{shard}/*+"))


def index_of(metadata, shard=0):
    """The path of a replicated log's index, or None for a log of objects."""
    return path if os.path.exists(path := f"{metadata}/index/{shard}+") else None


def end_of_log(metadata):
    """Returns a function that takes from shard 0's log, in the folder that it is given, all that has been stored since."""
    if index := index_of(metadata):
        runs = lambda folder: set(glob.glob("run/0/*+", root_dir=folder))
        older, kept = get(index), runs(metadata)
        return lambda folder: [put(index_of(folder), older), *(os.unlink(f"{folder}/{it}") for it in runs(folder) - kept)]
    kept = len(records(metadata))
    return lambda folder: [os.unlink(record) for record in records(folder)[kept:]]


def make_read_only(folder, prefix=()):
    """In one step. `mount --bind -o ro` takes two, and fails if a server opens a file for writing between them."""
    with tempfile.TemporaryDirectory() as aside:
        subprocess.check_call([*prefix, "sh", "-ec", 'mount --bind -o ro "$0" "$1"; mount --bind "$1" "$0"; umount "$1"', folder, aside])


def refuse_log(c, shard):
    """The store on the small tmpfs refuses to write one shard's log, until the function that this returns is called."""
    if not (index := index_of(c.small + "/store", shard)):
        make_read_only(log := f"{c.small}/store/log/{shard}")
        return lambda: subprocess.check_call(["umount", "-l", log])
    # A swap may replace the file between its opening and the change of its flags.
    while True:
        with open(index) as file:
            fcntl.ioctl(file, FS_IOC_SETFLAGS, struct.pack("l", FS_IMMUTABLE_FL))
            if os.path.samestat(os.fstat(file.fileno()), os.stat(index)):
                return lambda: subprocess.check_call(["chattr", "-i", index])
            fcntl.ioctl(file, FS_IOC_SETFLAGS, struct.pack("l", 0))


def commits(c):
    """How many records the logs have had, since each is sent to the keepers. It waits until that is so."""
    def is_counted():
        report.update(json.loads(said(c, "status", "--json")[1]))
        return report["logs"] and report["keepers"] and all(it["replication"]["members"] for it in report["logs"]) and all(it["status"] for it in report["keepers"])

    report = {}
    assert wait_until(is_counted, 60), "the logs do not commit through the keepers"
    return max(it["status"]["contents"]["appends"] for it in report["keepers"])


def settle_on_pages(c, mount=None):
    """Writes so much that the shard makes a checkpoint once it is quiet. All changes are then in pages, and none in the log."""
    for n in range(8):
        put(f"{mount or c.a}/filler-{n}", frame("f", 15_000))
    time.sleep(WRITE_BACK + 2)


def serve(c, url, name="server-0", at=None, prefix=()):
    """The address of one more server once it serves a shard, or None if it ends."""
    put(log := f"{c.dir}/log/{name}.log", b"")
    process = start(c, name, "server", url, "--name", name, "--listen", at := at or address(), "--keyless", prefix=prefix)
    while process.poll() is None:
        if b" serving shard=" in get(log):
            return at
        time.sleep(0.1)


def said(c, *arguments, seconds=60):
    """Whether the command succeeded, and all that it printed."""
    ran = subprocess.run([BATON, *arguments], env=os.environ | {"BATON_CLUSTER": c.dir}, capture_output=True, text=True, timeout=seconds)
    return ran.returncode == 0, ran.stdout + ran.stderr
