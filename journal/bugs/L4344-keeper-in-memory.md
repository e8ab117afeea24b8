# L4344: a keeper took a directory in memory

A newcomer's test of the manual listed it among the unsafe defaults. On tmpfs every sync succeeds and keeps nothing, so a power cut loses all rings at once, and with them answered changes.

**The rule:** a keeper answers only for what can outlast its machine's restart, unless it is told that nothing matters.

**The fix:** it refuses a directory on tmpfs or ramfs, unless it is given `--trial`. `baton up` gives that, and so do the tests, which keep rings in memory on a busy machine. It cannot tell a RAM disk or a device that lies about its syncs.

**The cost:** such a keeper no longer starts after the upgrade. It needs a directory on a disk, and catches up there.

`keepers/first_keepers.py::keeper_refuses_a_directory_in_memory` failed before the fix.
