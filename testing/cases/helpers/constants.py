"""Numbers of Linux, and flags of `baton up` that many cases share."""

PAGE = 4096
MS_SYNC = 4
MNT_FORCE = 1
SHORT_LEASE = ("--write-lease", "6s")
CLONE_NEWNET = 0x40000000
IN_MEMORY = ("--store", "{small}/store")
