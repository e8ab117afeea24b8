"""Servers that live, and have more to do than they can."""
import json, os, subprocess
from harness import busy_core, case, threads_of
from helpers.commands import must
from helpers.shards import address

CLIENTS = 400


@case("--mounts", "0", "--tls", bug="H226", busy=True)
def cold_crowd_at_a_server_that_is_short_of_processors(c):
    """Only its handshakes are slowed, so the server's heartbeats leave on time."""
    crowd = ["bench", "crowd", "--name", "wave", "--clients", str(CLIENTS), "--tasks-per-second", str(CLIENTS), "--seconds", "1", "--warm-up", "0"]
    must(c, "balancer", "off"), must(c, *crowd, "--prepare"), must(c, "move", "/wave/shot", "--to", "server-1")
    port = address(c, 1).rsplit(":", 1)[1]
    subprocess.check_call(["nft", f"table inet overload {{\ncounter dials {{ }}\nchain c {{\ntype filter hook input priority 0\ntcp dport {port} tcp flags syn counter name dials\n}}\n}}"])
    core = busy_core(1)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {core} or {core})
    assert (greeters := [thread for thread, name in threads_of(c.pid("server-1")).items() if name == "greeter"])
    for thread in greeters:
        os.sched_setaffinity(thread, [core]), os.setpriority(os.PRIO_PROCESS, thread, 19)
    report = json.loads(must(c, *crowd, "--prepared", "--json"))
    dials = json.loads(subprocess.check_output(["nft", "--json", "list", "counters"]))["nftables"][-1]["counter"]["packets"]
    if report["takeovers"] or dials > 4 * CLIENTS:
        return f"{CLIENTS} clients dialled a slow server {dials} times, and there were {report['takeovers']} takeovers"
