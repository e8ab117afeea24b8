"""Outages at a chosen moment."""
import os, signal
from helpers.processes import wait_until


def power_cut_after(c, call, *arguments):
    servers = [c.pid(f"server-{n}") for n in range(3)]
    result = call(*arguments)
    for server in servers:
        os.kill(server, signal.SIGKILL)
    assert wait_until(lambda: not any(c.is_running(f"server-{n}") for n in range(3)))
    return result
