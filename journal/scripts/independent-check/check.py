#!/usr/bin/env python3
"""check.py BATON DIRECTORY SEED [OPTION OF `baton up`...]

Start a cluster in DIRECTORY, record its clients under load and faults, and judge the record. It takes about six minutes.
Run it as root in mount and network namespaces of its own, since it cuts a mount off with nft.
"""
import json, os, random, shutil, signal, subprocess, sys, threading, time
from typing import Any, Callable
from content import MOUNTS, blob, now

HERE = os.path.dirname(os.path.abspath(__file__))
BATON, RUN, SEED, OPTIONS = os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2]), sys.argv[3], sys.argv[4:]
CLUSTER = f"{RUN}/c"
CUT_GROUP = 4242  # The last mount runs under this group, by which nft knows its connections.
LOADS = "overwrite store look append tail publish play attributes names race tokens locks tasks".split()
SERVERS, KEEPERS = [f"server-{n}" for n in range(3)], [f"keeper-{n}" for n in range(3)]
GATEWAYS = ["gateway-0", "gateway-1"] if "--gateways" in OPTIONS else []
ALL_MOUNTS = [f"mount-{n}" for n in range(MOUNTS)]
os.environ.update(BATON=BATON, BATON_CLUSTER=CLUSTER, XDG_STATE_HOME=f"{RUN}/state")
os.makedirs(f"{RUN}/record")
journal = os.open(f"{RUN}/operator", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
rng, stop, workers = random.Random(SEED), threading.Event(), []


def note(what: str, **fields: Any) -> None:
    os.write(journal, json.dumps(dict(what=what, **fields)).encode() + b"\n")


def baton(*words: str, must: bool = False, **how: Any) -> subprocess.CompletedProcess:
    done = subprocess.run([BATON, *words], capture_output=True, text=True, timeout=90, **how)
    if must and done.returncode:
        raise RuntimeError(f"baton {' '.join(words)}: {done.stderr}")
    return done


def pid(name: str) -> int:
    return int(open(f"{CLUSTER}/run/{name}.pid").read().split()[0])


def alive(process: int) -> bool:
    try:
        return open(f"/proc/{process}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def send(names: list[str], number: int) -> None:
    pids = [pid(name) for name in names]
    for process in pids:
        os.kill(process, number)
    while number in (signal.SIGKILL, signal.SIGTERM) and any(map(alive, pids)):
        time.sleep(0.02)


def up(last_mount_is_down: bool, *options: str) -> None:
    if last_mount_is_down:
        baton("up", CLUSTER, "--mounts", str(MOUNTS - 1), *options, must=True)
    baton("up", CLUSTER, "--mounts", str(MOUNTS), must=True, group=CUT_GROUP if last_mount_is_down else None)


def program(script: str, *words: Any, **how: Any) -> subprocess.Popen:
    return subprocess.Popen([sys.executable, f"{HERE}/{script}", *map(str, words)], text=True, **how)


def survey(path: str) -> Any:
    """This process never opens a file of a mount, since its children would wait to close it on a frozen one."""
    out, err = program("survey.py", "read", path, stdout=subprocess.PIPE, stderr=subprocess.PIPE).communicate()
    return json.loads(out) if out else dict(error=err[-300:])


def keep_working(load: str, mount: int, group: str) -> None:
    for life in range(1000):
        worker = program("load.py", RUN, load, mount, group, f"{SEED}.{life}")
        workers.append(worker)
        note("exit", status=worker.wait(), pid=worker.pid, m=mount, load=load, t1=now())
        if stop.wait(0.5):
            return


def move() -> None:
    dice = random.Random(f"{SEED} moves")
    places = "slots logs frames drafts attrs plain tiles races t0 t1 t2 locks tasks".split()
    while not stop.wait(dice.random() * 0.8):
        path = dice.choice([f"/v/{group}/{place}" for group in ("all", "pair") for place in places + ["slots", "logs"] * 2] + ["/v/victims", "/v/all", "/v/pair"])
        t0 = now()
        done = baton("move", path, "--to", dice.choice(SERVERS))
        note("move", path=path, t0=t0, t1=now(), status=done.returncode, said=done.stderr[-200:])


def snapshots() -> None:
    """Every third is kept, and read again at the end."""
    for n in range(1000):
        if stop.wait(12):
            return
        t0 = now()
        done = baton("snapshot", "create", f"v@s{n}", "--json")
        t1 = now()
        if done.returncode:
            note("no-snapshot", t0=t0, t1=t1, said=done.stderr[-300:])
            continue
        view = survey(f"{CLUSTER}/mnt/{n % 2}/v/.snapshot/s{n}")
        note("snapshot", name=f"s{n}", t0=t0, t1=t1, t2=now(), m=n % 2, unflushed=json.loads(done.stdout)["unflushed"], view=view)
        if n % 3:
            baton("snapshot", "delete", f"v@s{n}")


def follow() -> None:
    """Follow the events, and be killed every 20 s."""
    with open(f"{RUN}/followed", "a") as out:
        while True:
            t0 = now()
            follower = subprocess.Popen([BATON, "events", "/v", "--follow", "--json", "--resume", f"{RUN}/cursor"], stdout=out, stderr=subprocess.PIPE, text=True)
            last = stop.wait(20)
            time.sleep(6 * last)
            if follower.poll() is not None:
                note("follower-ended", t0=t0, t1=now(), said=follower.stderr.read()[-300:])
            follower.kill(), follower.wait(), out.write("\n"), out.flush()
            if last:
                return


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def replace(name: str) -> str:
    old = pid(name)
    words = open(f"/proc/{old}/cmdline").read().split("\0")[1:-1]
    env = dict(pair.split("=", 1) for pair in open(f"/proc/{old}/environ").read().split("\0")[:-1])
    log = open(f"{CLUSTER}/log/{name}.log", "a")
    new = subprocess.Popen([BATON, *[w for w in words if w != "--replace"], "--replace"], env=env, stdout=log, stderr=log, stdin=subprocess.DEVNULL,
                           group=CUT_GROUP if name == ALL_MOUNTS[-1] else None, start_new_session=True)
    while alive(old) and new.poll() is None:
        time.sleep(0.02)
    if new.poll() is not None:
        return "refused"
    if pid(name) != new.pid:
        open(f"{CLUSTER}/run/{name}.pid", "w").write(f"{new.pid}\n")
    return "replaced"


def fault(kind: str, names: list[str], seconds: float) -> None:
    mounts = [int(name[-1]) for name in names if name in ALL_MOUNTS]
    loses = bool(mounts) and (kind in ("kill", "evict") or seconds > 15)
    probe = None
    if mounts and kind != "evict":
        label = f"{kind}-{int(now())}"
        probe = program("load.py", RUN, "victim", mounts[-1], "all", label, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        workers.append(probe), probe.stdout.readline()
    t0, said = now(), None
    if kind in ("kill", "stop"):
        send(names, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
    elif kind == "freeze":
        send(names, signal.SIGSTOP)
    elif kind == "cut":
        nft("add rule inet audit out ct mark 1 drop")
    elif kind == "evict":
        sessions = [c["session"] for c in json.loads(baton("clients", "--json", must=True).stdout)["clients"] if c["name"] == names[0] and c["servers"]]
        said = [baton("evict", session).returncode for session in sessions]
    if probe and len(mounts) == 1:
        workers.append(program("load.py", RUN, "heir", 1 if mounts == [0] else 0, "all", label, stdout=subprocess.DEVNULL))
    if kind == "replace":
        said = replace(names[0])
    time.sleep(seconds)
    back = now() + (1 if kind in ("kill", "stop") else 0)  # `baton up` returns seconds after its servers have started.
    if kind in ("kill", "stop"):
        up(ALL_MOUNTS[-1] in names)
    elif kind == "freeze":
        send(names, signal.SIGCONT)
    elif kind == "cut":
        nft(f"flush chain inet audit out\nadd rule inet audit out meta skgid {CUT_GROUP} ct mark set 1")
    t1 = now()
    if probe:
        probe.communicate("go\n")
    if loses:
        time.sleep(2)
        for m in mounts:
            baton("losses", f"{CLUSTER}/mnt/{m}", "--acknowledge")
    note("fault", kind=kind, names=names, mounts=mounts, loses=loses, t0=t0, back=back, t1=t1, t2=now(), said=said, victim=probe and f"victims/{label}")
    print(f"{t0 - START:5.0f} s  {kind} {' '.join(names)}: {t1 - t0:.1f} s, recovered after {now() - t1:.1f} s more", flush=True)


def plan() -> list[tuple]:
    one: Callable = lambda names: [rng.choice(names)]
    short: Callable = lambda: rng.uniform(2.5, 5)
    everything = SERVERS + KEEPERS + GATEWAYS
    first = [
        ("kill", one(SERVERS), short()), ("freeze", one(SERVERS), short()), ("kill", one(KEEPERS), 1), ("freeze", one(KEEPERS), 2),
        ("kill", one(SERVERS) + one(KEEPERS) + GATEWAYS[:1], short()), ("kill", everything, 1), ("kill", everything + ALL_MOUNTS, 1),
        ("kill", one(ALL_MOUNTS[2:]), 1), ("freeze", one(ALL_MOUNTS), short()), ("replace", one(ALL_MOUNTS), 0),
        ("freeze", ALL_MOUNTS[2:3], 26), ("cut", ALL_MOUNTS[3:], 26), ("cut", ALL_MOUNTS[3:], short()),
        ("freeze", one(GATEWAYS or SERVERS), short()), ("evict", one(ALL_MOUNTS[2:]), 1),
    ]
    more = [
        ("stop", one(SERVERS), 1), ("freeze", rng.sample(SERVERS, 2), short()), ("kill", rng.sample(KEEPERS, 2), short()), ("kill", one(SERVERS), 0),
        ("replace", one(ALL_MOUNTS), 0), ("kill", one(GATEWAYS or SERVERS), 2), ("freeze", everything, short()), ("kill", rng.sample(SERVERS, 2), 2),
        ("kill", one(SERVERS), short()), ("freeze", one(SERVERS), short()), ("freeze", one(ALL_MOUNTS), short()),
    ]
    rng.shuffle(first), rng.shuffle(more)
    return first + more


def finish() -> None:
    """What is there when all is quiet, on two mounts, and again after everything has been stopped and started."""
    for m in range(MOUNTS):
        baton("losses", f"{CLUSTER}/mnt/{m}", "--acknowledge")
    time.sleep(2)
    for m in (0, 3):
        note("final", t0=now(), view=survey(f"{CLUSTER}/mnt/{m}/v"), t1=now())
    for path in ("all/logs", "pair/logs"):
        os.makedirs(f"{RUN}/{path}")
        subprocess.run(["cp", "-r", f"{CLUSTER}/mnt/1/v/{path}/.", f"{RUN}/{path}"], check=True)
    for name in subprocess.check_output(["ls", f"{CLUSTER}/mnt/2/v/.snapshot"], text=True).split()[-3:]:
        note("snapshot-again", name=name, view=survey(f"{CLUSTER}/mnt/2/v/.snapshot/{name}"))
        kept = name
    baton("snapshot", "create", "v@last", must=True)
    note("changes", old=kept, said=baton("changes", "v", "--from", f"@{kept}", "--to", "@last", must=True).stdout)
    open(f"{RUN}/events", "w").write(baton("events", "/v", "--json", must=True).stdout)
    note("usage", said=json.loads(baton("volume", "list", "--json", must=True).stdout))
    baton("clone", "v@last", "/clone", must=True)
    note("copy", how="clone", view=survey(f"{CLUSTER}/mnt/1/clone"))
    baton("down", CLUSTER, must=True)
    up(True)
    note("final", t0=now(), view=survey(f"{CLUSTER}/mnt/2/v"), t1=now())
    note("fsck", said=json.loads(baton("fsck", "--deep", "--json").stdout))


def main() -> None:
    global START
    note("start", seed=SEED, options=OPTIONS, build=baton("--version").stdout.strip())
    open(f"{RUN}/source", "wb").write(blob(7, 1500000))
    nft(f"add table inet audit\nadd chain inet audit out {{ type filter hook output priority 0; }}\nadd rule inet audit out meta skgid {CUT_GROUP} ct mark set 1")
    up(True, *OPTIONS)
    baton("volume", "create", "/v", "--events", "1d", must=True)
    baton("stripe", "/v", "--names", "frames,tiles", must=True)
    assert program("survey.py", "make", f"{CLUSTER}/mnt/0/v").wait() == 0
    jobs = [(job, ()) for job in (follow, move, snapshots)]
    jobs += [(keep_working, (load, m, group)) for load in LOADS for group, members in (("all", range(MOUNTS)), ("pair", (0, 1))) for m in members]
    threads = [threading.Thread(target=job, args=words, daemon=True) for job, words in jobs]
    threads[0].start(), time.sleep(1)
    for thread in threads[1:]:
        thread.start()
    START = now()
    note("load", t0=START)
    time.sleep(6)
    for step in plan():
        if now() - START > 245:
            break
        fault(*step)
        time.sleep(rng.uniform(2, 5))
    open(f"{RUN}/stop", "w").close(), stop.set()
    deadline = now() + 45
    for thread in threads:
        thread.join(max(0, deadline - now()))
    note("stopped", t1=now(), stuck=sum(thread.is_alive() for thread in threads))
    finish()


try:
    main()
finally:
    open(f"{RUN}/stop", "w").close(), stop.set()
    for name in SERVERS + KEEPERS + GATEWAYS + ALL_MOUNTS:
        if os.path.exists(f"{CLUSTER}/run/{name}.pid") and alive(pid(name)) and RUN in open(f"/proc/{pid(name)}/cmdline").read():
            os.kill(pid(name), signal.SIGKILL)
    for worker in workers:
        worker.kill()
    if not os.environ.get("KEEP_STORE"):
        time.sleep(0.5)
        for name in ("store", "keepers"):
            shutil.rmtree(f"{CLUSTER}/{name}", ignore_errors=True)
sys.exit(program("judge.py", RUN).wait())
