# H660: the first reading of neighbours' locks bred seven bugs

## How it showed
An independent test of [that fix](L48-locks-of-the-last-mount.md#neighbours) found them. Our own runs found three more.

## Causes and fixes
| Id | Symptom | Cause | Fix |
|---|---|---|---|
| H660 | The holder of a valid shared lock hung on another mount | A mount with one lost lock vouched for none, and the shard names only one holder | The register says apart whether any lock is lost, and until when the others stand. If the shard cannot tell for 3 s, the call fails |
| P661 | `EIO` for a process whose other thread was unlocking | A lock that had been given up looked like a lost one | It counts only if the very grant is still in the register afterwards |
| W662, L662 | `baton losses` listed valid locks, and acknowledged them in advance | It took all that were not vouched for | It asks the shard |
| L663, L664 | A weaker lock, or the same pid on another machine, passed for the lost lock | The shard's answer was matched by pid | By the owner, which Linux scrambles for each mount |
| P665 | A lock that was taken anew freed its holder only on that mount | Only the mount's own locks counted | So do those of a neighbour that has lost locks, and vouches for its others |
| L666 | A daemon went on once a former waiter had the lock | Any opener that locked anew ended the suspicion | It ends only its own part |
| | A successor of a killed mount took up to 40 s over its first changes, in the short run of the check | Probably each caller searched all descriptors of a crowded machine. We did not reproduce it | Callers share one search, of the adopter's descendants only. None is made once the dead mount's device is free |
| | A lock of a dead mount seemed open in 5 of 20 runs of a case | Its device had gone to a mount with another `/run` | The register has its mount's label, which is compared after each look |
| | A failed conversion of a `flock` stayed in the register | A slip in the new table of ranges, which its unit test showed | Mended |

## Cost
While a mount is frozen or cut off, the holder of one of its shared locks can get `EIO` on another mount although the lock still stands. So can any holder, if the other mount's credential does not reach the file.

## Tests
`one_lost_lock_puts_the_later_locks_of_its_mount_in_doubt`, `weaker_lock_on_another_mount_passes_for_that_of_a_frozen_one` and `next_holder_that_had_the_file_open_frees_the_last_ones_daemon`. P661 and L664 have no case of their own.
