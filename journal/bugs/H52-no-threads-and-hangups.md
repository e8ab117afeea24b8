# H52. A mount died if it could start no thread, and every node if its terminal hung up

## How it showed
While `pthread_create` failed with `EAGAIN`, as under a limit on tasks that a mount shares with a job, the first write ended the mount. `SIGHUP` ended a mount, a server or a gateway at once, and a mount's unsynced writes with it.

## Cause
A pool that has no thread panics if it cannot start one, and so does `std::thread::spawn`. Nobody caught `SIGHUP`.

## Fix
A mount keeps one thread in each of its pools, so that further calls wait for their turn. Work that needs a thread of its own waits until one can be started (`io/fuse/src/unstarted.rs`).
Servers, gateways and mounts take no notice of `SIGHUP`. Their log is then [just another that is closed](H1-full-log.md).

## Cost
A mount has an idle thread for each pool. A node that runs in the foreground outlives its terminal.

## Tests
The cases `machine_has_no_thread_to_spare` and `terminal_hangs_up`.

## Attack
Three servers and a mount on a directory store could start no thread for 12 s, in which files were written, synced and truncated. Nothing died or waited.
A server that had no descriptors for 11 s lost its shard within 3 s, and then took it back. A mount that had none for 12 s kept a sync waiting, and lost nothing.
By our reading, no script or test ends a node by `SIGHUP`. Those of `baton up` and of the checks have process groups of their own, which a terminal's hang-up did not reach before either.

## A race of the fix
The first thread of each pool was started by a task, which on a busy machine could first run after the mount was ready. The case then failed, once, at a load of 200. They are now started before the mount serves.
