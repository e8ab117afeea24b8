"""The faults, and the operator who comes after a mount has been struck. A fault is named ACTION-TARGET."""

import contextlib, dataclasses, fcntl, glob, json, os, random, resource, shutil, signal, socket, struct, subprocess, threading, time
from collections.abc import Callable

from black_box.cluster import BATON, Cluster, MNT_DETACH
from black_box.linux import PAGE, is_watchdog
from black_box.record import ENDINGS, Events, INF, Record, mount_number, now
from black_box.shared import HOT, Shared

# One that stands here twice is drawn twice as often.
FAULTS = (
    "kill-server " * 3 + "stop-server kill-two-servers kill-all-servers pause-server pause-server pause-two-servers pause-all-servers "
    "cut-server mute-server deafen-server split-server part-server reset-server kill-mount pause-mount pause-mount expire-mount "
    "cut-mount mute-mount deafen-mount part-mount part-mount reset-mount exile-mount evict-mount stall-store stall-store fill-store choke-store "
    "kill-gateway kill-all-gateways pause-gateway pause-all-gateways cut-gateway"
).split()
KEEPER_FAULTS = (
    "kill-keeper kill-two-keepers kill-all-keepers pause-keeper pause-two-keepers cut-keeper cut-two-keepers mute-keeper deafen-keeper "
    "part-keeper reset-keeper spoil-keeper kill-member pause-member cut-member spoil-member spoil-member kill-all-members spoil-all-members spoil-all-members"
).split()
# These strike only when they are named.
NAMED_FAULTS = (
    "replace-mount stop-mount abort-mount detach-mount narrow-server shun-server strand-server refuse-store besiege-cluster".split()
)
# It gives up after two. To outlast this excuses nothing.
WATCHDOG_SECONDS = 10


@dataclasses.dataclass
class Blow:
    """One fault, as it was drawn."""

    action: str
    # The kind of its nodes.
    kind: str
    names: list[str]
    seconds: float
    rng: random.Random
    event: Record
    # The pids of the watchdogs of the mounts that it ends.
    watchdogs: list[str]


class Faults:
    def __init__(self, cluster: Cluster, shared: Shared, events: Events) -> None:
        self.cluster, self.shared, self.events = cluster, shared, events
        # The nodes that are being struck.
        self.busy: set[str] = set()
        self.mutex, self.bad_disk = threading.Lock(), threading.Lock()
        self.visitors: list[threading.Thread] = []
        self.actions: dict[str, Callable[[Blow], None]] = {
            **dict.fromkeys((*ENDINGS, "spoil"), self.restart),
            **dict.fromkeys(("pause", "expire"), self.pause),
            **dict.fromkeys(("cut", "exile", "mute", "deafen", "part", "split", "reset", "narrow", "shun"), self.cut),
            **dict.fromkeys(("fill", "choke"), self.fill),
            "strand": self.strand,
            "refuse": self.refuse,
            "besiege": self.besiege,
            "evict": self.evict,
            "stall": self.stall,
        }

    def lane(self, lane: int, deadline: float) -> None:
        """Strikes again and again, one fault at a time."""
        cluster, args = self.cluster, self.shared.args
        rng = random.Random(f"{args.seed} faults {lane}")
        faults = (
            [it for it in args.faults.split(",") if it != "none"] if args.faults else FAULTS + KEEPER_FAULTS * bool(cluster.kinds["keeper"])
        )
        faults = [it for it in faults if "store" not in it or os.path.ismount(cluster.store)]
        while faults:
            time.sleep(1 + rng.random() * (4, 14)[lane])
            if now() >= deadline:
                return
            fault = rng.choice(faults)
            if fault.startswith("spoil"):
                with self.bad_disk:  # One at a time, since two need an operator's word.
                    while now() < deadline and not self.have_keepers_caught_up():
                        time.sleep(0.3)
                    if now() < deadline:
                        self.strike(rng, fault)
            elif not (fault.startswith(("expire", "exile")) and now() + cluster.W > deadline + 5):
                self.strike(rng, fault)

    def have_keepers_caught_up(self) -> bool:
        ran = self.cluster.sh(BATON, "keepers", "list", self.cluster.dir, "--json", seconds=10)
        contents = [it["status"] and it["status"]["contents"] for it in json.loads(ran.stdout)["keepers"]] if ran.stdout else []
        return bool(contents) and all(
            it and it["subjects"] > len(self.cluster.kinds["server"]) and not it["subjects_behind"] for it in contents
        )

    def strike(self, rng: random.Random, fault: str) -> None:
        action, _, target = fault.partition("-")
        kind = target.split("-")[-1].removesuffix("s")
        if not (names := self.claim(rng, target, kind)):
            return
        try:
            if action == "replace":
                # It is no fault, so it excuses nothing. It may be refused during one.
                self.events.add("replacement", key=names[0]).update(ok=self.cluster.replace(names[0]), t1=now())
            else:
                seconds = self.duration(rng, action, kind)
                # This search is slow, and the judge counts on a kill to follow its event at once.
                parents = [str(self.cluster.children[name].pid) for name in names if kind == "mount" and action in ENDINGS]
                watchdogs = [it for parent in parents for it in os.listdir("/proc") if is_watchdog(it, parent)]
                event = self.events.add("fault", fault=fault, action=action, nodes=names, t1=INF)
                self.deal(Blow(action, kind, names, seconds, rng, event, watchdogs))
        finally:
            with self.mutex:
                self.busy.difference_update(names)

    def claim(self, rng: random.Random, target: str, kind: str) -> list[str]:
        """Draws among the nodes that no other fault has."""
        kinds = self.cluster.kinds
        with self.mutex:
            free = [it for it in kinds.get(kind, ["store"]) if it not in self.busy]
            names = free if target.startswith("all") else rng.sample(free, min(len(free), 2 if target.startswith("two") else 1))
            if kind == "member":  # Keepers, and with them servers, whose successors must close their segments.
                parts = [kinds[it] if target.startswith("all") else rng.sample(kinds[it], 1) for it in ("keeper", "server")]
                names = [it for part in parts for it in part if it not in self.busy]
            self.busy.update(names)
        return names

    def duration(self, rng: random.Random, action: str, kind: str) -> float:
        R, W = self.cluster.R, self.cluster.W
        if action in ("expire", "exile", "strand"):
            return W + 4 + rng.random() * 3
        seconds = rng.choice((0.3, 1, 1.5, 2.5, 3.5, min(6, W * 0.4))) * (0.8 + rng.random() * 0.4) * R / 2
        may_be_long = kind != "mount" and action in ("stall", "pause", "cut", "narrow", "shun")
        return rng.choice((seconds, seconds, W + 3)) if may_be_long and rng.random() < 0.3 else seconds

    def deal(self, blow: Blow) -> None:
        event, struck = blow.event, [mount_number(name) for name in blow.names if blow.kind == "mount" and blow.action not in ENDINGS]
        try:
            for m in struck:
                self.shared.struck[m] = 1
            self.actions[blow.action](blow)
            event["t1"] = now()
        finally:
            for m in struck:
                self.shared.struck[m] = 0
        if struck and (blow.action == "evict" or event["t1"] - event["t0"] > self.cluster.W / 2):
            time.sleep(5)
            acknowledgement = self.events.add("acknowledge", m=struck[0])
            acknowledgement.update(out=self.acknowledge(struck[0], 40).stdout[-300:], t1=now())
            event["settled"] = now()

    def acknowledge(self, m: int, seconds: float) -> "subprocess.CompletedProcess[str]":
        return self.cluster.sh(BATON, "losses", self.cluster.mounts[m], "--acknowledge", seconds=seconds)

    def visit(self, m: int) -> None:
        """The next mount is asked to vouch for what the last one lost. Once an operator has acknowledged that, it must work again."""
        for _ in range(2):
            probe = dict(who="operator", op="sync", m=m, how="syncfs", t0=now(), since=now())
            if (ran := self.cluster.sh("sync", "-f", self.cluster.mounts[m], seconds=200)).returncode:
                probe["err"] = "EIO" if "Input/output" in ran.stderr else ran.stderr
            self.events.records.append(dict(probe, t1=now()))
            time.sleep(2)
        for _ in range(20):
            visit = self.events.add("visit", m=m, t1=INF)
            ran = self.acknowledge(m, 100)
            visit.update(ok=not ran.returncode, out=(ran.stdout + ran.stderr)[-300:], t1=now())
            if visit["ok"]:
                return
            time.sleep(2)
        self.events.add("trouble", text=f"no loss can be acknowledged: {visit['out']}")

    def restart(self, blow: Blow) -> None:
        cluster, action, event = self.cluster, blow.action, blow.event
        for name in blow.names:
            if action == "detach":
                cluster.unmount(name, MNT_DETACH)
                time.sleep(blow.seconds)
            if action == "abort":
                cluster.unmount(name)
            else:
                cluster.send(name, signal.SIGKILL if action in ("kill", "spoil") else signal.SIGTERM)
        for name in blow.names:
            if not cluster.end(name, 0, 30):
                cluster.end(name)
            event["clean"] = action in ("stop", "detach") and cluster.children[name].wait() == 0
            if blow.kind == "mount":
                # An `umount -f` that comes before the watchdog's word leaves files in doubt (W1302). Only `abort` is meant to.
                event["forced"], deadline = action == "abort", now() + WATCHDOG_SECONDS
                while not event["forced"] and any(map(is_watchdog, blow.watchdogs)) and now() < deadline:
                    time.sleep(0.005)
                cluster.unmount(name)
        if action == "spoil" and (keepers := [it for it in blow.names if it.startswith("keeper")]):
            event["disk"] = spoil(blow.rng, cluster.ring(blow.rng.choice(keepers)))
        time.sleep(blow.seconds)
        for name in blow.names:
            cluster.start(name)
            if blow.kind == "mount":
                self.shared.life[mount_number(name)] += 1
                self.visitors.append(visitor := threading.Thread(target=self.visit, args=[mount_number(name)], daemon=True))
                visitor.start()

    def pause(self, blow: Blow) -> None:
        for name in blow.names:
            self.cluster.send(name, signal.SIGSTOP)
        time.sleep(blow.seconds)
        for name in blow.names:
            self.cluster.send(name, signal.SIGCONT)

    def strand(self, blow: Blow) -> None:
        """A server exports a directory and falls silent, and nobody can take its shard."""
        cluster, name = self.cluster, blow.names[0]
        for server in (name, blow.rng.choice([it for it in cluster.kinds["server"] if it != name])):
            cluster.sh(BATON, "move", f"/t/d{int(blow.event['t0']) % HOT}", "--to", server, seconds=2)
            time.sleep(0.5 * (server == name))
        cluster.send(name, signal.SIGSTOP)
        # Whoever opens a shard's claim waits for a lease of ours on that file.
        with contextlib.ExitStack() as files:
            for path in glob.glob(cluster.store + "/store/shard/*+"):
                fcntl.fcntl(file := files.enter_context(open(path)), fcntl.F_SETSIG, signal.SIGURG)
                for _ in range(100):
                    with contextlib.suppress(BlockingIOError):
                        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                        break
                    time.sleep(0.002)
            time.sleep(blow.seconds)
        cluster.send(name, signal.SIGCONT)

    def cut(self, blow: Blow) -> None:
        cluster, action, name = self.cluster, blow.action, blow.names[0]
        servers, group = [it for it in cluster.kinds["server"] if it != name], cluster.nodes[name].group
        # `part` cuts a node from one server, and `split` a server from the other servers.
        blow.event["peers"] = peers = {"part": [blow.rng.choice(servers)], "split": servers}.get(action, [name])
        # `narrow` loses its large packets, and `shun` its answers to new connections.
        packets = {
            "mute": f"meta skgid {group} ",
            "deafen": f"meta skgid != {group} ",
            "narrow": "meta length > 3000 ",
            "shun": "tcp flags syn,ack / syn,ack ",
        }.get(action, "")
        verdict = "meta l4proto tcp tcp flags & rst == 0 reject with tcp reset" if action == "reset" else "drop"
        marks = [
            cluster.nodes[it].mark | cluster.nodes[peer].mark
            for it in blow.names
            for peer in (peers if action in ("part", "split") else [it])
        ]
        cluster.cuts[id(blow)] = [f"{packets}ct mark and {mark} == {mark} {verdict}" for mark in marks]
        cluster.filter()
        time.sleep(blow.rng.random() * 0.6 if action == "reset" else blow.seconds)
        del cluster.cuts[id(blow)]
        cluster.filter()

    def refuse(self, blow: Blow) -> None:
        cluster = self.cluster
        log = blow.rng.choice(sorted(glob.glob(cluster.store + ("/store/index" if cluster.kinds["keeper"] else "/store/log/*"))))
        cluster.must("mount", "-o", "bind,ro", log, log)
        time.sleep(blow.seconds + 2)
        cluster.must("umount", "-l", log)

    def besiege(self, blow: Blow) -> None:
        """More connections that say nothing than any server has places for."""
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        with contextlib.ExitStack() as sockets:
            for number, name in enumerate(self.cluster.kinds["server"]):
                command = self.cluster.nodes[name].command
                host, port = command[command.index("--listen") + 1].split(":")
                for _ in range(5000):
                    (it := sockets.enter_context(socket.socket())).setblocking(False)
                    it.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
                    it.bind((f"127.0.1.{number + 1}", 0))
                    it.connect_ex((host, int(port)))
            time.sleep(blow.seconds + 4)

    def evict(self, blow: Blow) -> None:
        self.cluster.sh(BATON, "evict", blow.names[0], seconds=40)

    def stall(self, blow: Blow) -> None:
        self.cluster.must("fsfreeze", "-f", self.cluster.store)
        time.sleep(blow.seconds)
        self.cluster.must("fsfreeze", "-u", self.cluster.store)

    def fill(self, blow: Blow) -> None:
        """`fill` leaves most of the store's reserve, and `choke` leaves nothing."""
        filler = self.cluster.store + "/filler"
        fd, info = os.open(filler, os.O_WRONLY | os.O_CREAT), os.statvfs(self.cluster.store)
        with contextlib.suppress(OSError):
            os.posix_fallocate(fd, 0, info.f_bavail * info.f_frsize - (200 << 20 if blow.action == "fill" else 0))
        deadline = now() + blow.seconds + 2
        while now() < deadline:
            with contextlib.suppress(OSError):
                while blow.action == "choke":
                    os.posix_fallocate(fd, os.fstat(fd).st_size, PAGE)
            time.sleep(0.05)
        os.close(fd)
        os.unlink(filler)


def spoil(rng: random.Random, ring: str) -> str:
    """Returns what has become of a stopped keeper's disk."""
    how = rng.choice(("empty", "old", "old", "rotten", "torn", "torn"))
    with open(ring, "rb") as file:
        image = file.read()
    batches = sorted(
        (struct.unpack_from("<Q", image, at + 16)[0], at) for at in range(0, len(image), PAGE) if image[at : at + 4] == b"BKR1"
    )
    shutil.copy(ring, ring + ".new")
    if how == "empty":
        os.unlink(ring)
    elif how == "old":
        os.rename(ring + ".old", ring)
    elif batches:
        with open(ring, "r+b") as disk:
            for _, at in batches[-rng.choice((1, 1, 3, 20)) :] if how == "torn" else [rng.choice(batches)]:
                os.pwrite(disk.fileno(), bytes([image[at + 32] ^ 0xFF]), at + 32)
    os.rename(ring + ".new", ring + ".old")
    return how
