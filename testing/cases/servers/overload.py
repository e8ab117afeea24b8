"""Servers that live, and have more to do than they can."""
import json, os, re, subprocess, time
from harness import busy_core, case, error_of, threads_of
from helpers.commands import begin, end_of, must
from helpers.processes import wait_until
from helpers.shards import address

PROMISE = "N101"
CLIENTS = 400


def dials():
    return json.loads(subprocess.check_output(["nft", "--json", "list", "counters"]))["nftables"][-1]["counter"]["packets"]


@case("--mounts", "0", "--tls", bug="H226", busy=True)
def cold_crowd_at_a_server_that_is_short_of_processors(c):
    """Only its handshakes are slowed, so its heartbeats leave on time. That ends after 3 s, so the queue is no longer on a slower machine."""
    crowd = ["bench", "crowd", "--name", "wave", "--clients", str(CLIENTS), "--tasks-per-second", str(CLIENTS), "--seconds", "1", "--warm-up", "0"]
    must(c, "balancer", "off"), must(c, *crowd, "--prepare"), must(c, "move", "/wave/shot", "--to", "server-1")
    port = address(c, 1).rsplit(":", 1)[1]
    subprocess.check_call(["nft", f"table inet overload {{\ncounter dials {{ }}\nchain c {{\ntype filter hook input priority 0\ntcp dport {port} tcp flags syn counter name dials\n}}\n}}"])
    assert (greeters := [thread for thread, name in threads_of(c.pid("server-1")).items() if name == "greeter"])
    cores, core = os.sched_getaffinity(0), busy_core(1)
    os.sched_setaffinity(0, cores - {core} or cores)

    def run_greeters(on, nice):
        for thread in greeters:
            os.sched_setaffinity(thread, on), os.setpriority(os.PRIO_PROCESS, thread, nice)

    # Nothing else may be short of processors, or the word of the overload would be late.
    for thread in [it for number in range(3) for it in threads_of(c.pid(f"server-{number}"))]:
        error_of(os.setpriority, os.PRIO_PROCESS, thread, -10)
    run_greeters([core], 19)
    wave = begin(c, *crowd, "--prepared", "--json", prefix=("nice", "-n", "-10"))
    assert wait_until(lambda: dials() >= CLIENTS)
    time.sleep(3)
    run_greeters(cores, -10)
    status, words = end_of(wave)
    assert status == 0, words
    if (takeovers := int(re.search(r'"takeovers":(\d+)', words)[1])) or dials() > 4 * CLIENTS:
        return f"{CLIENTS} clients dialled a slow server {dials()} times, and there were {takeovers} takeovers"
