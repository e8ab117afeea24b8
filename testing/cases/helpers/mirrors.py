"""A volume with a mirror, and what can be got back from that."""
import glob, json, os, random, re, subprocess, urllib.error, urllib.request
from harness import BATON, get
from helpers.commands import command, content, must

ALONE = ("--servers", "1", "--mounts", "1")
FRAME = random.Random(1).randbytes(1_500_000)


def show(c):
    """The volume's top, and a place for its mirror. This machine has no note of any mirror yet."""
    forget_the_mirrors(c), must(c, "volume", "create", "/moana")
    return c.a + "/moana", c.dir + "/vault"


def forget_the_mirrors(c):
    """As if the next run were on another machine."""
    os.environ["STATE_DIRECTORY"] = f"{c.dir}/state-{random.getrandbits(32)}"


def blocks(c):
    return {it for it in glob.glob(c.dir + "/store/data/_*/*+") if os.path.getsize(it) > 1_000_000}


def hide(paths):
    """Returns what brings them back."""
    for it in paths:
        os.rename(it, it + "away")
    return lambda: [os.rename(it + "away", it) for it in paths]


def restored(c, source, name):
    """The bytes of one file of a snapshot, or the name of an error."""
    place = f"/restored-{random.getrandbits(32)}"
    command(c, "restore", source, "baton:" + place, "--only", name)
    return content(c.a + place)


def listed(vault):
    ran = subprocess.run([BATON, "restore", vault, "--list", "--json"], capture_output=True, timeout=150)
    return [it["name"] for it in json.loads(ran.stdout)["snapshots"]] if ran.returncode == 0 else []


def is_healthy(c, name):
    """What `/health` says of the process with that log."""
    address = re.search(r"serving /metrics.*?(127\.0\.0\.1:\d+)", get(f"{c.dir}/log/{name}.log").decode())[1]
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/health").status == 200
    except urllib.error.HTTPError:
        return False
