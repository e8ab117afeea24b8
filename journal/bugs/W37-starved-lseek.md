# W37. A starved `lseek` gave an invented size

## How it showed
A tester of the mount found it. An `lseek` to the end had had its answer, and then no processor. An outage began, and the call gave 4,097 for a file of 100 bytes.

## Cause
Such a call has the inode's lock until it has taken the kernel's size, so the mount passes that lock before it [invents one](W3-reads-that-do-not-ask.md). A call that waits for the cluster can have the lock too,
so the mount gave up after 150 ms.

## Fix
The mount remembers the last 64 threads that have asked for a file's size through a descriptor. It waits for the lock for as long as one of them wants a processor and has not had 2 ms of it.
Otherwise it waits only 50 ms, so that the size is invented before the cover ends.

## Cost
The file has no invented size until that thread has run, so `sendfile` and its like can miss an append meanwhile. The kernel has one size for both, and that takes an append and a reader besides.
A caller that the mount cannot see is not waited for.

## Test
The case `starved_lseek_gives_an_invented_size`. `starved_lseek_of_an_unseen_caller_gives_an_invented_size` is expected to fail.

## Attack
Random calls of `lseek` beside appends, truncates and `chmod` on three mounts, through short cuts, pauses and outages, gave no wrong end and no error.

## Since then
The rest is refused: [a mount now serves only callers that it can see](../seen-callers.md). Sizes are no longer invented either. Cases above that had `unseen` in their names now run with callers that are seen, or are gone.

## Since the gate on reads
Fixed, since [the gate](../read-gate.md) leaves the size alone. The list of answered threads is gone, and so is the guess that 2 ms of processor time end an `lseek`.
