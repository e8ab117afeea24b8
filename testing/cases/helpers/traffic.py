"""Counts of what a cluster sends."""

MIB = 1 << 20


def on_loopback():
    """Each case has a network of its own."""
    return int(next(it for it in open("/proc/self/net/dev") if "lo:" in it).split()[1])
