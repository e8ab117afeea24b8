"""Keeping a caller from the processor in the middle of a call."""
import os, signal, time
from harness import busy_core, child, demote


def starved_in(c, core, call, *arguments, seconds=5):
    """Returns a process that has been sent the answer to this call, and gets no processor to take it in for so long."""
    c.signal("server-0", signal.SIGSTOP)
    time.sleep(0.05)
    pid = child(lambda: (call(*arguments), time.sleep(10)))
    time.sleep(0.15)
    demote(pid, core)
    c.signal("server-0", signal.SIGCONT)
    child(lambda: (time.sleep(seconds), feed(pid)))
    time.sleep(0.1)
    return pid


def feed(pid):
    os.sched_setaffinity(pid, os.sched_getaffinity(0))
    os.sched_setscheduler(pid, os.SCHED_OTHER, os.sched_param(0))


def crowded_core(hogs=32):
    core = busy_core(hogs)
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {core} or {core})
    return core
