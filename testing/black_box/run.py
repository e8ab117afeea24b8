"""One run: clients work while directories move and faults strike, every node is killed, and all is read back."""

import argparse, glob, json, os, random, re, shutil, signal, tempfile, threading, time, traceback
from collections.abc import Callable

from black_box.cluster import BATON, Cluster
from black_box.faults import Faults
from black_box.linux import libc
from black_box.loads.bookends import audit, prepare
from black_box.loads.catalog import Worker, workers
from black_box.record import Events, Record, now
from black_box.recorder import Client
from black_box.shared import HOT, Shared

# Two of the directories that the loads share, and most of those that they make. Few get stripes below a striped one.
STRIPED = "d0,d1,race,tangle,sticky,stamped.*,browsed.*,crowd.*,home.*,job.*,a*"


class Run:
    def __init__(self, cluster: Cluster, events: Events) -> None:
        """The cluster must be up."""
        self.args, self.cluster, self.events = cluster.args, cluster, events
        self.shared = Shared(self.args, cluster.mounts, cluster.R, cluster.folder)
        self.faults = Faults(cluster, self.shared, events)
        # The names of the clients that still run, by pid.
        self.workers: dict[int, str] = {}
        for path in (self.shared.records, self.shared.pending, self.shared.local):
            os.mkdir(path)
        os.chmod(self.shared.local, 0o777)
        events.add(
            "config",
            R=cluster.R,
            W=cluster.W,
            servers=len(cluster.kinds["server"]),
            keepers=len(cluster.kinds["keeper"]),
            flags=" ".join(cluster.flags),
        )

    def go(self) -> None:
        if self.args.striped:
            self.cluster.must(BATON, "stripe", "/", "--names", STRIPED)
        self.spawn(Worker(0, prepare))
        self.wait(60)
        for worker in workers(self.args.loads, len(self.cluster.mounts)):
            self.spawn(worker)
        self.storm()
        self.wait(3 * self.cluster.W + 30)
        self.read_back()

    def storm(self) -> None:
        deadline = now() + self.args.seconds
        others = [self.thread(self.watch)] + [self.thread(self.moves, lane) for lane in range(2) if not self.args.no_moves]
        if self.args.striped:
            others.append(self.thread(self.watch_stripes))
        for lane in [self.thread(self.faults.lane, lane, deadline) for lane in range(self.args.lanes)]:
            lane.join(self.args.seconds + 200)
        time.sleep(max(3, deadline - now()))
        self.shared.stop.value = 1
        for thread in others + self.faults.visitors:
            thread.join()

    def read_back(self) -> None:
        cluster = self.cluster
        event = self.events.add("fault", fault="kill-everything", action="kill", nodes=list(cluster.nodes))
        cluster.cut_power()
        event["t1"] = now()
        time.sleep(1)
        self.spawn(Worker(len(cluster.mounts) - 1, audit, self.history()))
        self.wait(3 * cluster.W + 120)
        ran = cluster.sh(BATON, "fsck", "--deep", seconds=120)
        self.events.add("fsck", ok=not ran.returncode, text=(ran.stdout + ran.stderr)[-600:])
        for panic in cluster.panics():
            self.events.add("died", key=panic)

    def thread(self, function: Callable[..., None], *arguments: object) -> threading.Thread:
        def guarded() -> None:
            try:
                function(*arguments)
            except Exception:
                self.events.add("trouble", text=traceback.format_exc())

        (thread := threading.Thread(target=guarded, daemon=True)).start()
        return thread

    def moves(self, lane: int) -> None:
        cluster, rng = self.cluster, random.Random(f"{self.args.seed} moves {lane}")
        while not self.shared.stop.value:
            n = rng.randrange(2)
            hot = [f"/t/d{rng.randrange(HOT)}"] * 4 + [f"/t/d{rng.randrange(HOT)}/{name}" for name in ("race", "tangle")]
            trees = [f"/t/names.{n}/{self.shared.naming[n]}/d{rng.randrange(3)}" + it for it in ("", "", "", "/a", "/b")]
            event = self.events.add("move", key=(path := rng.choice(hot + ["/t"] + trees)))
            event.update(
                ok=not cluster.sh(BATON, "move", path, "--to", rng.choice(cluster.kinds["server"]), seconds=5).returncode, t1=now()
            )
            if self.args.wrong_clocks and rng.random() < 0.05:
                cluster.set_clocks(rng, 3600)
            if rng.random() < 0.02:
                self.events.add("gc").update(ok=not cluster.sh(BATON, "gc", seconds=10).returncode, t1=now())
            time.sleep(rng.random() * 0.8)

    def watch(self) -> None:
        """Notes when the machine itself stalls, and when a node dies unasked."""
        dead: set[str] = set()
        while not self.shared.stop.value:
            began = now()
            time.sleep(0.1)
            if now() - began > 0.4:
                self.events.add("starved", t0=began)
            with self.faults.mutex:
                for name in set(self.cluster.nodes) - self.faults.busy - dead:
                    if not self.cluster.alive(name):
                        dead.add(name)
                        self.events.add("died", key=name)

    def watch_stripes(self) -> None:
        """The servers deal stripes out by themselves, so a run could pass without having tried that."""
        most = 0
        while not self.shared.stop.value:
            for path in ("/t/d0", "/t/d1"):
                if not (ran := self.cluster.sh(BATON, "where", path, "--json", seconds=5)).returncode:
                    self.events.add("stripes", key=path, servers=(servers := json.loads(ran.stdout).get("stripes", [])))
                    most = max(most, len(set(servers)))
            time.sleep(3)
        if most < 2:
            self.events.add("trouble", text="no directory had its stripes on several servers")

    def spawn(self, worker: Worker) -> None:
        name = worker.name
        with open(f"{self.shared.pending}/{name}", "wb") as file:
            file.write(bytes(512))
        if not (pid := os.fork()):
            try:
                libc.prctl(1, signal.SIGKILL)
                worker.work(Client(self.shared, name, worker.mount), *worker.arguments)
            except BaseException:
                with open(f"{self.shared.records}/{name}", "a") as log:
                    log.write(json.dumps(dict(who=name, op="trouble", t0=now(), t1=now(), text=traceback.format_exc())) + "\n")
            finally:
                os._exit(0)
        self.workers[pid] = name

    def wait(self, seconds: float) -> None:
        """A client that has not ended by then is recorded as hung."""
        deadline = now() + seconds
        while self.workers and now() < deadline:
            self.workers = {pid: name for pid, name in self.workers.items() if not os.waitpid(pid, os.WNOHANG)[0]}
            time.sleep(0.05)
        for pid, name in self.workers.items():
            with open(f"{self.shared.pending}/{name}") as pending, open(f"/proc/{pid}/stack") as stack:
                self.events.add(
                    "hang", key=name, call=pending.read().strip("\0 "), stack=re.findall(r"\] (\w+)", stack.read())[:8], seconds=seconds
                )
        if self.workers:
            self.events.add("status", text=self.cluster.sh(BATON, "status", seconds=10).stdout)
        self.kill_workers()

    def kill_workers(self) -> None:
        for pid in self.workers:
            os.kill(pid, signal.SIGKILL)
        self.workers = {}

    def history(self) -> list[Record]:
        records = list(self.events.records)
        for path in glob.glob(self.shared.records + "/*"):
            with open(path) as file:
                records += [json.loads(line) for line in file if line.endswith("\n")]
        return sorted(records, key=lambda r: r["t0"])


def record_a_run(args: argparse.Namespace, flags: list[str]) -> list[Record]:
    """Returns the history. It has no `config` if the cluster did not start."""
    cluster, events, run = Cluster(args, flags, tempfile.mkdtemp(prefix="check-")), Events(), None
    try:
        cluster.up()
        run = Run(cluster, events)
        run.go()
    except Exception:
        events.add("trouble", text=traceback.format_exc())
    finally:
        if run:
            run.shared.stop.value = 1
            run.kill_workers()
        cluster.destroy()
        history = run.history() if run else events.records
        if args.keep:
            keep(cluster, history, args.keep)
        shutil.rmtree(cluster.folder, ignore_errors=True)
    return history


def keep(cluster: Cluster, history: list[Record], folder: str) -> None:
    os.makedirs(folder, exist_ok=True)
    if os.path.isdir(cluster.dir + "/log"):
        shutil.copytree(cluster.dir + "/log", folder, dirs_exist_ok=True)
    with open(folder + "/history", "w") as file:
        file.writelines(json.dumps(r) + "\n" for r in history)
