"""Numbers of Linux, and flags of `baton up` that many cases share."""

PAGE = 4096
MS_SYNC = 4
MNT_FORCE = 1
SHORT_LEASE = ("--write-lease", "6s")
CLONE_NEWNET = 0x40000000
IN_MEMORY = ("--store", "{small}/store")
# Without it, a mount on Linux before 6.6 lets no file be mapped for writing.
