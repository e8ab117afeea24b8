# W60. A change was refused by an old measurement of the room

## How it showed
A reviewer's script with SQLite on a full store found it. A script made room in a full store, wrote and synced 5 MB, and closed a SQLite database. `sqlite3` on another mount then said "unable to open database file". No row was lost.
It was rare: once in a run of that script, and in none of about 100 further rounds. Where the script's own truncate made the room, it happened in 7 of 31 rounds.

In five of those, creating the `-shm` file gave `ENOSPC`. In two, `stat` of the `-wal` file did, as it does while another mount keeps writes to it.

## Cause
A server measures a nearly full store every 100 ms, and its shards refused creates and small flushes by the last figure. Blocks go to the store, which looks for itself.
So for up to 100 ms after room had been made, and longer on a loaded machine, a large write succeeded and a small change after it was refused.

## Fix
A shard that would refuse a change for want of room lets it wait for a measurement that began after the change had arrived, and its server makes one at once (`await_measurement_after`, `nodes/server/src/room.rs`).
If the last measurement is half a read lease old and no other has come, the old figure decides. So a store that does not answer holds changes up only once.

That is done only on a directory store. Ceph's figures are seconds old whenever they are asked for, so there a change can still be refused for some seconds after room has been made.
They do not say when they were taken, so no wait is sure to outlast them, and each would delay every true refusal by seconds. The story `a_change_is_not_refused_by_an_old_figure_of_unknown_age` is expected to fail.

## Cost
A refusal takes a few milliseconds longer, and a server that is refusing changes measures the disk up to a thousand times a second. Nothing changes while there is room.

## Tests
The case `create_is_refused_after_room_has_been_made`, in which 9 of 9 creates failed before, and `a_change_is_refused_only_by_a_measurement_of_the_room_that_is_newer_than_it` in `cores/shard/tests/stories/storage.rs`.

## Attack
Twelve threads on two mounts created, wrote and removed files at three shards for 21 s, on a store that was below its reserve, hovered at it, or had room every other moment. No call took over 0.3 s or failed with anything but `ENOSPC`, no removal failed, and no refused name was made.
A refusal took about 7 ms where it had taken 3, and the servers used less processor time.
