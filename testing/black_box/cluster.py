"""The cluster under test: its processes, its store, and the filter between its nodes."""

import argparse, dataclasses, glob, os, random, shutil, signal, subprocess, threading, time
from collections.abc import Iterator

from black_box.linux import L, checked, libc
from black_box.record import mount_number, now
from black_box.shared import ARTIST

BATON = os.path.abspath(os.environ.get("BATON", "target/release/baton"))
FAKETIME = "/usr/$LIB/faketime/libfaketimeMT.so.1"
# In the order in which they start.
KINDS = ("keeper", "server", "gateway", "mount")
MNT_FORCE, MNT_DETACH = 1, 2


@dataclasses.dataclass
class Node:
    """How `baton up` had started it."""

    command: list[str]
    environment: dict[str, str]
    cwd: str
    number: int

    @property
    def group(self) -> int:
        """By this nftables knows its packets."""
        return 40_000 + self.number

    @property
    def mark(self) -> int:
        """Its bit in the mark of a connection."""
        return 1 << self.number

    def launch(self, log_path: str, *more: str) -> "subprocess.Popen[bytes]":
        with open(log_path, "a") as log:
            return subprocess.Popen(
                [*self.command, *more],
                env=self.environment,
                cwd=self.cwd,
                group=self.group,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )


class Cluster:
    def __init__(self, args: argparse.Namespace, flags: list[str], folder: str) -> None:
        self.args, self.folder = args, folder
        self.dir, self.memory, self.store = folder + "/cluster", folder + "/memory", folder + "/store"
        self.flags = flags + ["--mounts", "3"] * ("--mounts" not in flags) + ["--tls"] * (args.squashed and "--tls" not in flags)
        self.R, self.W = self.lease("--read-lease", "2s"), self.lease("--write-lease", "20s")
        self.nodes: dict[str, Node] = {}
        self.kinds: dict[str, list[str]] = {}
        self.mounts: list[str] = []
        self.children: dict[str, subprocess.Popen[bytes]] = {}
        # The rules of nftables for each fault that is in force.
        self.cuts: dict[int, list[str]] = {}
        self.filter_mutex = threading.Lock()

    def flag(self, name: str, default: str = "") -> str:
        return self.flags[self.flags.index(name) + 1] if name in self.flags else default

    def lease(self, flag: str, default: str) -> float:
        value = self.flag(flag, default)
        return float(value[:-2]) / 1000 if value.endswith("ms") else float(value[:-1])

    def sh(self, *command: str, seconds: float = 60, input: str | None = None) -> "subprocess.CompletedProcess[str]":
        try:
            return subprocess.run(
                command, capture_output=True, text=True, timeout=seconds, env=dict(os.environ, BATON_CLUSTER=self.dir), input=input
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command, 124, "", "timed out")

    def must(self, *command: str, input: str | None = None) -> None:
        if (ran := self.sh(*command, input=input)).returncode:
            raise RuntimeError(f"{' '.join(command)}: {ran.stderr.strip()}")

    def names(self) -> list[str]:
        return sorted(os.path.basename(it)[:-4] for it in glob.glob(self.dir + "/run/*.pid"))

    def pid(self, name: str) -> int:
        with open(f"{self.dir}/run/{name}.pid") as file:
            return int(file.read())

    def log(self, name: str) -> str:
        return f"{self.dir}/log/{name}.log"

    def ring(self, keeper: str) -> str:
        return f"{self.dir}/keepers/{keeper}/ring"

    def alive(self, name: str) -> bool:
        if name in self.children:
            return self.children[name].poll() is None
        try:
            with open(f"/proc/{self.pid(name)}/cmdline") as file:
                return self.folder in file.read()
        except (OSError, ValueError):
            return False

    def send(self, name: str, which: int) -> None:
        if self.alive(name):
            os.kill(self.pid(name), which)

    def end(self, name: str, which: int = signal.SIGKILL, seconds: float = 60) -> bool:
        self.send(name, which)
        deadline = now() + seconds
        while self.alive(name) and now() < deadline:
            time.sleep(0.02)
        return not self.alive(name)

    def adopt(self, name: str, child: "subprocess.Popen[bytes]") -> None:
        self.children[name] = child
        with open(f"{self.dir}/run/{name}.pid", "w") as file:
            file.write(str(child.pid))

    def start(self, name: str) -> None:
        for _ in range(40):
            self.adopt(name, child := self.nodes[name].launch("/dev/full" if self.args.full_logs else self.log(name)))
            if not name.startswith("mount"):
                time.sleep(0.3)
            while name.startswith("mount") and child.poll() is None and not self.mounted(name):
                time.sleep(0.05)
            if child.poll() is None:
                return
            time.sleep(1)  # Its port may be taken for a moment, no server may answer, or the store may be full.
        raise RuntimeError(f"{name} does not start")

    def start_all(self) -> None:
        for kind in KINDS:
            for name in self.kinds[kind]:
                self.start(name)

    def replace(self, name: str) -> bool:
        """Passes a mount to a new process, unless that is refused."""
        old, new = self.children[name], self.nodes[name].launch(self.log(name), "--replace")
        while old.poll() is None and new.poll() is None:
            time.sleep(0.02)
        if is_done := new.poll() is None:
            self.adopt(name, new)
        return is_done

    def mountpoint(self, name: str) -> str:
        return f"{self.dir}/mnt/{mount_number(name)}"

    def mounted(self, name: str) -> bool:
        with open("/proc/self/mountinfo") as file:
            return f" {self.mountpoint(name)} " in file.read()

    def unmount(self, name: str, flags: int = MNT_FORCE | MNT_DETACH) -> None:
        libc.umount2(self.mountpoint(name).encode(), flags)

    def up(self) -> None:
        """Has `baton up` show how each node is started, and then starts them again as our own children."""
        self.make_room()
        self.must(BATON, "up", self.dir, *self.flags)
        self.nodes = {name: self.observe(name, number) for number, name in enumerate(self.names())}
        self.kinds = {kind: [it for it in self.nodes if it.startswith(kind)] for kind in KINDS}
        self.mounts = [f"{self.dir}/mnt/{i}" for i in range(len(self.kinds["mount"]))]
        if self.args.squashed:
            self.squash_root()
        if self.args.wrong_clocks:
            self.fake_clocks()
        self.must(BATON, "down", self.dir)
        if self.kinds["keeper"]:  # A busy machine's disk is so often late that most commits would go through the store.
            os.symlink(shutil.move(self.dir + "/keepers", self.memory), self.dir + "/keepers")
            for name in self.kinds["keeper"]:
                shutil.copy(self.ring(name), self.ring(name) + ".old")
        self.must("mount", "-o", "bind,ro", self.dir + "/mnt", self.dir + "/mnt")  # Nothing may be written below a dead mount.
        self.filter()
        self.start_all()
        assert not self.args.squashed or self.sh("mkdir", self.mounts[0] + "/roots").returncode, "root is not squashed"

    def make_room(self) -> None:
        os.mkdir(self.memory)
        os.mkdir(self.store)
        os.chmod(self.folder, 0o755)
        self.must("ip", "link", "set", "lo", "up")
        self.must("mount", "-t", "tmpfs", "-o", "size=5G", "none", self.memory)
        self.cover_shm()
        if "--store" not in self.flags:
            # The store is a directory as by default, on a small file system that can be frozen and filled.
            self.must("mkfs.ext4", "-q", "-m", "0", "-N", "400000", "-E", "nodiscard", image := self.memory + "/image", "3G")
            self.must("mount", "-o", "loop", image, self.store)
            self.flags += ["--store", self.store + "/store"]

    def cover_shm(self) -> None:
        """libfaketime leaves files in /dev/shm. Whatever this run needs there stays in sight."""
        if self.args.keep:
            os.makedirs(self.args.keep, exist_ok=True)
        paths = {os.path.realpath(it) for it in (BATON, self.folder, self.args.keep or "/", ".")} | {BATON}
        tops, old = {it.split("/")[3] for it in paths if it.startswith("/dev/shm/")}, os.open("/dev/shm", os.O_PATH)
        self.must("mount", "-t", "tmpfs", "none", "/dev/shm")
        for top in tops:
            source = f"/proc/self/fd/{old}/{top}"
            if os.path.isdir(source):
                os.mkdir(f"/dev/shm/{top}")
            else:
                os.mknod(f"/dev/shm/{top}")
            checked(libc.mount(source.encode(), f"/dev/shm/{top}".encode(), None, L(0x5000), None))  # MS_BIND | MS_REC

    def observe(self, name: str, number: int) -> Node:
        process = f"/proc/{self.pid(name)}"
        with open(process + "/cmdline") as words, open(process + "/environ") as variables:
            environment = dict(it.split("=", 1) for it in variables.read().split("\0") if "=" in it)
            return Node(words.read().split("\0")[:-1], environment, os.readlink(process + "/cwd"), number)

    def squash_root(self) -> None:
        os.chown(self.mounts[0], ARTIST, ARTIST)
        self.must(
            BATON,
            "credential",
            "issue",
            self.flag("--store"),
            "farm",
            "--role",
            "root-squashed",
            "--output",
            farm := self.folder + "/farm.pem",
        )
        for name in self.kinds["mount"]:
            self.nodes[name].environment["BATON_CREDENTIAL"] = farm

    def fake_clocks(self) -> None:
        self.set_clocks(random.Random(self.args.seed), 600)
        for name, node in self.nodes.items():
            node.environment.update(LD_PRELOAD=FAKETIME, FAKETIME_TIMESTAMP_FILE=f"{self.folder}/{name}.clock")
            node.environment.update(
                dict.fromkeys(("FAKETIME_CACHE_DURATION", "FAKETIME_DONT_FAKE_MONOTONIC", "FAKETIME_DISABLE_SHM", "NO_FAKE_STAT"), "1")
            )

    def set_clocks(self, rng: random.Random, most: int) -> None:
        for name in self.nodes:
            with open(draft := f"{self.folder}/{name}.{threading.get_ident()}", "w") as file:
                file.write(f"{rng.choice((-1, 1)) * rng.randrange(5, most):+}\n")
            os.rename(draft, f"{self.folder}/{name}.clock")

    def filter(self) -> None:
        """Each connection is marked with the two nodes at its ends."""
        with self.filter_mutex:
            marks = [f"meta skgid {it.group} ct mark set ct mark or {it.mark}" for it in self.nodes.values()]
            rules = "\n".join(marks + [rule for it in list(self.cuts.values()) for rule in it])
            self.must(
                "nft",
                "-f",
                "-",
                input="flush ruleset\ntable inet t {\nchain c {\ntype filter hook output priority 0;\n" + rules + "\n}\n}\n",
            )

    def kill_all(self) -> None:
        names = self.names()
        for name in names:
            self.send(name, signal.SIGKILL)
        for name in names:
            if name.startswith("mount"):
                self.unmount(name)
        for name in names:
            self.end(name, seconds=10)

    def cut_power(self) -> None:
        """The mounts start again as other machines, since no program is left that could miss a lost write."""
        self.kill_all()
        for name in self.kinds["mount"]:
            command = self.nodes[name].command
            if "--machine" in command:
                del command[(at := command.index("--machine")) : at + 2]
            command += ["--machine", name + "-rebooted"]
        self.start_all()

    def panics(self) -> Iterator[str]:
        for path in glob.glob(self.log("*")):
            with open(path, errors="replace") as file:
                yield from (f"{os.path.basename(path)}: {line.strip()[:300]}" for line in file if "panicked" in line)

    def destroy(self) -> None:
        if os.path.ismount(self.store):
            self.sh("fsfreeze", "-u", self.store)
        self.kill_all()
        for path in (self.dir + "/mnt", self.store, self.memory):
            libc.umount2(path.encode(), MNT_DETACH)
