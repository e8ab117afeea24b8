# W12: a lock outlived its `close`, or had two holders

## How it showed
An `fcntl` lock survived the close of an early read-only descriptor. One that a process shared by `CLONE_FILES` ended with the thread that took it. A `flock` was refused after its holder's last `close` had returned.

## Cause
To save a request, read-only descriptors did not report their close, and were watched in `/proc` instead. And Linux does not wait for the release of a file.

## Fix
Every descriptor reports its close, and the watch is gone. Before a call is told of a conflict, every mount that holds the file, its own included, takes in the releases that its kernel has queued, and the call tries once more.

## Cost
Each `close` is a request to the mount, so it waits if that is frozen, and on older kernels for whoever has the file's inode locked. A refused lock takes two more round trips, and up to a read lease if a holder has just fallen silent.

## Tests
The cases `lock_survives_a_close`, `lock_of_shared_descriptors_has_two_holders` and `flock_outlives_its_close`.

## Attack
Read-only descriptors were closed beside a mapping's stores on a full store, and in an outage beside stores, a waiting truncate and a waiting unlock. Only the last made the `close` wait, until the outage ended.
A child closes its copies of all descriptors as it starts a program, so that now waits for a frozen mount with read-only ones too. Of the tests that pause a mount, none starts a program meanwhile with such a file open.

Four processes on three mounts made 15,000 random calls: `open`, `close`, `dup`, and locks and tests of all three kinds, from threads and children too, and were killed now and then. Every answer was that of a local file system.
