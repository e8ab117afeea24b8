"""A load that remembers what it was answered, and faults of keepers."""
import json, os, random, shutil, signal, time
from harness import background, get, put
from helpers.commands import must
from helpers.lab import PATIENCE, ask, outcome, start, wait_for
from helpers.shards import directory

WITH_KEEPERS = ("--keepers", "3")
SERVERS, KEEPERS = [f"server-{it}" for it in range(3)], [f"keeper-{it}" for it in range(3)]


class Load:
    """Makes directories on each of three shards without a pause, so that keepers always have records which the store lacks."""

    def __init__(self, c):
        self.c, self.answered, self.errors, self.goes_on = c, [0, 0, 0], [], True
        for shard in range(3):
            directory(c, str(shard), shard)
            assert c.baton("pin", f"/{shard}", "--to", SERVERS[shard]) == 0
        self.threads = [background(self.work, shard) for shard in range(3)]
        assert self.advances(), "the load does not begin"

    def work(self, shard):
        try:
            while self.goes_on:
                os.mkdir(f"{self.c.a}/{shard}/{self.answered[shard]}")
                self.answered[shard] += 1
        except OSError as error:
            self.errors.append(error)

    def advances(self, seconds=PATIENCE):
        before = list(self.answered)
        return wait_for(lambda: all(now > then + 20 for now, then in zip(self.answered, before)), seconds)

    def stands_still(self, seconds=3):
        """Answers that were on their way may still arrive at first."""
        time.sleep(1)
        before = list(self.answered)
        time.sleep(seconds)
        return self.answered == before

    def symptom(self, when):
        """None if it goes on, and the other mount sees all that was answered."""
        if not self.advances():
            return f"{when}, calls {f'fail: {self.errors[0]}' if self.errors else f'wait: {problems(self.c)}'}"
        answered, names = list(self.answered), []
        if wrong := outcome(lambda: names.extend(set(os.listdir(f"{self.c.b}/{shard}")) for shard in range(3))):
            return f"{when}, a listing {wrong}"
        if lost := [f"/{shard}/{it}" for shard in range(3) for it in range(answered[shard]) if str(it) not in names[shard]]:
            return f"{when}, {len(lost)} answered directories are missing, such as {lost[0]}"

    def end(self):
        self.goes_on = False
        for thread in self.threads:
            thread.join(PATIENCE)
        status = self.c.baton("fsck")
        return f"fsck exits with {status}" if status else None


def status(c):
    return ask(c.dir, "status") or {"problems": [], "keepers": [], "logs": []}


def problems(c, kind=None):
    """The machine's own disk may be nearly full, which is nothing to the keepers."""
    return {it["subject"]: it["detail"] for it in status(c)["problems"] if kind in (None, it["kind"]) and it["kind"] != "store_nearly_full"}


def commits_through(c, names=KEEPERS, seconds=PATIENCE):
    """Whether all three shards come to have segments with these members."""
    return wait_for(lambda: [sorted(it["replication"]["members"]) for it in status(c)["logs"]] == [sorted(names)] * 3, seconds)


def heal(c):
    """Starts what is not running, and waits until each keeper has caught up and takes records."""
    must(c, "up", c.dir)
    is_current = lambda it: it["status"] and it["status"]["contents"]["subjects"] > 3 and not it["status"]["contents"]["subjects_behind"]
    assert commits_through(c), f"the logs do not come back to the keepers: {json.dumps(status(c)['logs'])}"
    assert wait_for(lambda: sum(bool(is_current(it)) for it in status(c)["keepers"]) == 3, PATIENCE), "a keeper does not catch up"


def start_keeper(c, name, port, machine=None):
    """As the guide does. Returns what `baton keepers add` takes."""
    credential, address = f"{c.dir}/{name}.pem", f"127.0.0.1:{port}"
    must(c, "credential", "issue", c.dir, name, "--role", "keeper", "--output", credential)
    start(c, name, "keeper", "--credential", credential, "--name", name, "--listen", address, "--dir", f"{c.dir}/keepers/{name}", "--machine", machine or name, "--trial")
    assert wait_for(lambda: c.times_logged(name, "keeping"), 30), "a keeper did not start"
    return f"{name}={address}"


def kill(c, *names):
    """All at one moment, so that none reacts to another's death."""
    pids = [c.pid(name) for name in names]
    for which in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, which)
    assert wait_for(lambda: not any(map(c.is_running, names)), 10)


def arguments_of(c, name):
    return get(f"/proc/{c.pid(name)}/cmdline").decode().split("\0")[1:-1]


def ring(c, name):
    return f"{c.dir}/keepers/{name}/ring"


def lose_disk(c, name):
    shutil.rmtree(os.path.dirname(ring(c, name)))


def rot(c, name):
    """Changes a byte in an early batch of each half, which is never a half's last."""
    image = bytearray(get(ring(c, name)))
    for half in (0, len(image) // 2):
        image[half + 8192 + 32 + random.randrange(4)] ^= 0xff
    put(ring(c, name), image)
