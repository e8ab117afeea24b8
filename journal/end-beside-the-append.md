# The note of the log's end goes beside the append

## The problem
Since [L19](bugs/L19-older-heads.md), a shard notes its log's end after each append, and confirms no change or sync before that. So every `fsync`, and every change that witnesses do not answer, waited for two writes of the shard in a row.

## Options
| Option | Verdict |
|---|---|
| Do not wait for the note | Gives L19 up |
| Note the new position beside the append | After a crash between the two, a sound log looks as if it had lost a record, and is refused. The model finds that (`NoteDemandsOnlyWhatIsStored`) |
| The note carries the records in flight, in one object for each append | No change waits for another's note. But it takes four keys, and under load up to four times the notes |
| *Chosen:* the same, in the one object | No new key, and no more notes than before. A change that comes while a note is under way waits for the rest of that, as it did before |

A successor that misses a carried record appends it, if the position is still free, and replays on. So the loss of the last records is now repaired, where it was refused. Any greater loss is refused as before.
Records of over 64 KiB together are not carried, and nothing is below level 14: the note then follows the append.

`fsck` demands only the note's position, since a carried record may lawfully be missing. `adopt` needs nothing new: a note of an earlier generation counts as missing, with all that it carries.

## What it costs
Each small record is written twice.

## Evidence
`testing/model/src/log_end.rs` visits 1.7 million states with two takeovers and a lost record, and finds a counterexample without any one of its five rules. The simulator runs at level 14, so all of its seeds carry records.

The new timing failed `nor_is_it_evicted_for_the_reminders_that_its_importer_could_not_send`. By reading, and not from its trace, we take that for an older bug. A writer that nobody could tell of a move was excused from defaulting, but not from being late. So after sixteen write leases, its first answer to a reminder failed those who waited for it. It is now excused from both.

## What is left
An `fsync` of up to 16 KiB now takes one round to the store. A larger one takes two, since its blocks are stored before the flush that names them.
To send both at once, the shard would have to log the flush as staged in the hold, and look for its blocks before it serves past a silent writer, ends the hold or lets a truncate overtake it. That is not built.
