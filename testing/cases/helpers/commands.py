"""Runs the operator's commands beside a case."""
import os, shutil, signal, subprocess, time
from harness import BATON, error_of, get, libc


def begin(c, *arguments, prefix=(), cwd=None):
    return subprocess.Popen([*prefix, BATON, *arguments], env=os.environ | {"BATON_CLUSTER": c.dir}, cwd=cwd, text=True, stdin=subprocess.DEVNULL,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, preexec_fn=lambda: libc.prctl(1, signal.SIGKILL))


def end_of(process):
    """Its exit status, and all that it said."""
    words = " ".join(process.communicate(timeout=150)[0].split())
    return process.returncode, words


def command(c, *arguments, **how):
    return end_of(begin(c, *arguments, **how))


def must(c, *arguments, **how):
    status, words = command(c, *arguments, **how)
    assert status == 0, f"{arguments}: {words}"
    return words


def stop_once(process, condition):
    """Lets the process run a moment at a time, and leaves it stopped once the condition holds. False if it has ended first."""
    while True:
        process.send_signal(signal.SIGSTOP)
        if process.poll() is not None:
            return False
        time.sleep(0.01)
        if condition():
            return True
        process.send_signal(signal.SIGCONT)
        time.sleep(0.002)


def stopped_midway(start, left, most, least):
    """What `start` begins, stopped with fewer than `most` things left and more than `least`. A run that gets too far is finished and repeated."""
    for _ in range(10):
        if stop_once(process := start(), lambda: left() < most) and left() > least:
            return process
        process.send_signal(signal.SIGCONT)
        status, words = end_of(process)
        assert status == 0, words
    raise AssertionError("it has always got too far")


def beside(c, name):
    """A new directory on the local disk."""
    os.makedirs(path := f"{os.path.dirname(c.dir)}/{name}")
    return path


def content(path):
    return error_of(os.stat, path) or get(path)


def start_again_on(c, url, **how):
    """Replaces the case's cluster by one on that store, with one server and one mount."""
    must(c, "down", c.dir), shutil.rmtree(c.dir)
    must(c, "up", c.dir, "--servers", "1", "--mounts", "1", "--write-lease", "4s", "--store", url, **how)
