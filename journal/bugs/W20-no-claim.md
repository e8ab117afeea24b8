# W20: a mount with no claim expired

## How it showed
A mount had an empty new file open, and was paused. Afterwards a write to another file failed with `EIO`.

## Cause
A create brings the right to write, and that counted as a claim for as long as the descriptor was open.

## Fix
It counts once something has been written. The right may then have ended unnoticed, so a write first has it confirmed if that is overdue, and takes a new one if need be.

## Cost
The first write after a long pause waits for a round trip.

## Tests
The case `a_mount_with_no_claim_expires`, and `holders::a_file_that_was_only_created_is_no_claim_and_its_first_write_after_a_pause_is_kept`.

## Attack
A mount with three empty new files open was frozen past its write lease while another wrote and synced them. Its append, its write and its truncate then landed on those bytes, and none failed.

No claim was left either by a lock that had been given up, refused or only waited for, by `O_TRUNC`, `ftruncate`, `fchmod`, an empty write or a removed file that was open. A write through a descriptor that had been closed did leave one: [W45](W45-idle-descriptor-is-a-claim.md).
