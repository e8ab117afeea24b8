# W13: `link` of a file that exists gave `ENOENT`

## How it showed
A review of commit 61f4243 found it. While one process called `fstat` on a file, and another linked it and removed the new name again, some of the links failed.

## Cause
An answer with the lowered link count overtook the answer to the `unlink`. Linux then lowered the count once more, believed zero, and refused `link` without asking.

## Fix
From the start of a removal, or of a rename that replaces a file, until the mount has passed the directory's lock, the kernel is made to ignore that file's attributes, and listings leave them out.
`stat` still shows what the answer says. An answer with another mode or owner is not ignored. This is done only for files that the kernel has been told to have several names.

## Cost
Removing a name of such a file takes one more notice. While the kernel has any such file, a removal or a rename first looks its last name up, which is a request if that is not cached.

## Tests
The cases `link_of_a_file_that_exists_gives_enoent` and `link_beside_a_stat`, and `names::a_file_can_be_linked_while_others_look_at_it_and_its_other_names_are_removed_or_replaced`.

## Attack
One mount appended to a file, rewrote it and truncated it, while another kept linking it and removing the links. `lseek` there gave the old end, since the kernel had been made to ignore the size along with the count.
An answer for a read, a seek or the mount's own call is now taken in. It has no timeout, and a count from which the removals have yet to be subtracted.
The test is `names::a_seek_finds_the_new_end_of_a_file_while_its_other_names_are_removed`.
Links and renames over a second name, on both mounts at once and beside `stat` and listings, gave no error and no count of zero in 8 s.

Where notices take no lock, three `cp -al` and `rm -r` at once left every link count right, also in a pid namespace and without file handles. An `umount` straight after the removal of a link gave `EBUSY` in 2 of 15 tries, and succeeded 10 ms later; the build before gave none.

## Linux 6.19 to 7.0
The notice takes no lock there, so the attributes were ignored for too short a time. We found that by reading, and then showed it with a starved remover, and seccomp answering notices as those kernels do.
On such a kernel the mount now passes the lock by a call of its own, which made the removal of 1,200 links take 1.3 s in place of 0.9 s. The case is `link_behind_a_starved_removal_where_notices_take_no_lock`.

**Still open:** a mount that cannot reach the directory has no way to its lock. `link_behind_a_starved_removal_on_a_detached_mount` is expected to fail.

## Since then
The rest is fixed by [the side door](../seen-callers.md#the-side-door). `link_behind_a_starved_removal_on_a_detached_mount` passes.

## W222: the same symptom, once more
One mount linked a file, and another removed that name while it read and wrote the file. Its next `link` gave `ENOENT`.

Linux ignores attributes that a write overtakes. So it may never count the second name, subtract from one, and believe zero until it next takes an answer in. The fix above guarded only against subtracting twice.

Before it answers the removal or replacement of such a name, the mount now looks at the kernel's count, and has it ask if that is under two. The remover has the file's lock, so no write comes in between. That costs one call of the mount's own for each such removal.
It needs the mount to have known of several names. By our reading, a first link that another mount makes during the removal can still be missed.
We tried to show that with a mount that is frozen between the start of its removal and the other's link. With a writer from before the freeze, 13 of 20 runs failed, and we took that for the bug.
But they gave `EIO`, each after a long wait that suggests an expiry. With a writer that begins after the link, none of 20 runs gave `ENOENT`. So the rest has no test, and no fix has been tried.

Our first case had no writer, and did not fail. `link_gives_enoent_after_the_removal_of_another_mounts_link` failed within seconds without the fix.

### The rest of W222
An independent test of the kernel showed it: remove a cached name after another mount has linked the file, and write. 30 to 34 of 40 links gave `ENOENT`. The mount had never told the kernel of a second name, so it did not guard the count.

The rule that broke is that the shard, and not the mount's memory, knows whether a name was the last. So the answer to an unlink or a replacing rename now says so, with the outcome `Removed` that the wire and the log already had.
Any other answer, as from a transaction or an older server, makes the mount guard the count and have the kernel ask. It first sends a notice, which voids any answer with the lowered count that is on its way.
The price is one call of the mount's own for each file that is removed or replaced across shards.

We first let that replace the guard that begins ahead of a removal, with the ledger's set of linked files. `link_of_a_file_that_exists_gives_enoent` then failed on a busy machine, at its 551st link. So both stay.

The test's prototype asked for the attributes after every removal, which is one more request each. A new outcome with the count would have needed a new level.

Our first case for the rename passed without the fix, since Linux looks a rename's target up afresh. `link_gives_enoent_after_the_first_name_is_replaced` makes the link while the rename waits for a frozen mount.
`link_gives_enoent_after_the_removal_of_the_first_name` is the other.
