# L70. A starved `fsync`, `close` or `truncate` lost the stores that it held back

We found it by reading. It is fixed, as [the last section](#fixed-ask-about-the-write-backs-and-not-about-the-holder) says. The others tell what we tried first.

## How it showed
On Linux 6.1, an `fsync` had waited for a write-back and then got no processor. Another thread stored into the file and began to write that back. Another mount wrote a different page, which took 2.4 s.
The store was lost, and the next `fsync` gave `EIO`.

## Cause
Before Linux 6.16 a page counts as clean while its write-back is held back. So [a take-back](L1-old-stores.md) must pass the file's lock to know that all write-backs have come. It waited only two seconds for a holder that had made no request, since that may be waiting for the other mount.
It then gave the right to buffer up. Write-backs that come later could undo the other mount's changes, so their stores are refused (`Originals::give_up`).
A later kernel's drop waits for such a write-back, so nothing is lost there, even with `-o loose_mappings`.

## Fix
Before it gives up, a take-back looks for threads that want a processor and whose stacks show them holding write-backs back (`StarvedHolders`). Those wait for no mount, so it waits until the lock has passed, or each has gone to sleep or has had 5 ms.

A mount that cannot read every thread's stack waits instead while `/proc/vmstat` counts any copy of a page, of which each held write-back has one.

## Cost
Other mounts wait for such a thread, as they do on later kernels ([H55](H55-truncate-behind-a-take-back.md)), and the mount expires if that lasts a write lease.
A stack does not name the file, so a take-back that would have given up can also wait for a starved thread in another. The look reads the state of every thread of the machine, once for each such take-back.
The count is that of the machine. So on the other mounts, a take-back whose holder is waiting for it can last half a write lease, and not two seconds, while any FUSE file system there is writing pages back.

## What is left
A mount that cannot see the thread or read its stack still gives up after half a write lease. The copies may be another file's, and the holder a write or a rename that is waiting for the take-back, which would then end only with the mount's expiry.

## Tests
The cases `starved_fsync_loses_the_stores_that_it_holds_back` and `starved_fsync_of_an_unseen_caller_loses_the_stores_that_it_holds_back`, under Linux 6.1. `unseen_fsync_that_is_starved_for_half_a_write_lease_loses_stores` is expected to fail.

## Attack
The change was read, and its case passed twice under Linux 6.1 on busy cores, while that of the unseen caller failed as expected. A starved `close` or `truncate` was not tried.

On Linux 6.1 and 6.12, two mounts that cannot see their callers wrote from mappings of each other's files, truncated and punched, while a write-back was pending elsewhere on the machine. Neither expired and no last store was lost, but the longest write went from 2.7 s to 10.7 s, and the longest call beside punches from 16 s to 23 s.

## Since then
The half lease and the 5 ms are gone, since [a mount now serves only callers that it can see](../seen-callers.md). A take-back waits for as long as a stack shows a holder. A process outside a container can still hold write-backs back there, by syncing a descriptor that it was sent or by a truncate that is about to be refused. If it was starved just then, before Linux 6.16, the stores were refused and the next sync failed. Nothing shows such a thread: it has no entry in `/proc`, and no request in hand. Cases above that had `unseen` in their names now run with callers that are seen, or are gone.

**A review proposed to wait for the inode's lock instead,** since write-backs are held back only under it, whoever holds them. The take-back does pass that lock (`wait_for_release`), and looks at stacks only when it does not come.
It cannot wait without end, because "no request of that inode is in hand" does not mean that the holder is free to run. A rename has locked inodes that its request does not name, and a `write` has the lock while it faults on another mount's mapping, before any request.
Either can be waiting for this very take-back, and the wait would end only with the mount's expiry, which loses all of its unsynced writes. So the question is whether the holder is starved or blocked, and the lock does not say.

**So the doubt is turned round** where threads can be hidden (`caller/hidden_holders.rs`). A take-back in a container waits, with no limit of its own, until the lock comes, or `/proc/vmstat` counts no copy of a page, or one thread is seen twice in a row
to wait with an inode locked: in a rename, in a write's fault, or in a truncate's drop. `starved_fsync_from_outside_a_container_loses_stores` failed under Linux 6.12 before, and passes.

What is left is a starved outsider while such a call, on any file of any FUSE mount, lasts through two looks. If that call has our file's lock, waiting ends in an expiry. If the outsider has it, giving up loses its stores. The two look alike: the lock does not come, some copy is counted,
and the stack is the same, since a stack names no file and Linux names no holder of an inode's lock. We choose the smaller loss, which the next sync reports. The call's arguments could often tell its file, though not for io_uring, so that argument covers stacks and counts, and not every source.
The count can also be a second old, so a write-back that was held back only in the last second can be missed.

## Fixed: ask about the write-backs, and not about the holder
All of the above asks who has the lock. What matters is whether a write-back of this file is held back, and Linux does answer that. `fuse_direct_io` calls `fuse_range_is_writeback` for a read's whole range, which sees the held ones too.
If there is none, the read takes no lock and comes to us at once. Otherwise it waits for the lock, and then for those write-backs.

So when the lock does not come, the mount opens the file past the page cache and reads wherever it has originals (`io/fuse/src/held_write_backs.rs`). It answers that read with no bytes. The take-back ends when one such read has returned, and never gives up.
That wait has no circle: only a sync, a close or a truncate holds write-backs back, and none of them waits for another mount while it does. A read that met a passing write-back may wait for the lock in vain, so further reads follow it.

The open must wait for nothing of the file. Its `GETATTR` gets an answer that we have voided by a notice, and its question for an ACL gets `EACCES`, which root overrides and Linux does not remember.

The stacks of starved holders, `/proc/vmstat` and `Originals::give_up` are gone. A review had proposed to refresh that count, and to refuse writable mappings in containers. The first leaves the doubt, and the second breaks D64.

`starved_fsync_from_outside_loses_stores_beside_a_write_that_waits` is the case that was left. `take_back_waits_for_a_lock_whose_holder_holds_nothing_back` shows that a blocked holder is not waited for.
