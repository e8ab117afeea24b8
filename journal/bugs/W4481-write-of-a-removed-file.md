# W4481: a file that is replaced just after its close has no `write`

**Found by** the last independent check of release 0.3.0, whose judge and the manual were then loosened to allow it.

**How it showed.** A removal within about 0.2 s of a close lost the event, in 12 tries of 12.

**Cause.** A mount tells of a close a moment later, and the shard made no event for a file without a name.

**Rule.** Each right to write ends in exactly one event.

**Fix.** The shard's two exceptions are gone. The reader shows the event by the file's last name, and marks it as removed. `--only finish` leaves it out, since that name may by then belong to an unfinished file.
The event cannot come before the removal, since the shard does not know then whether the writer has closed the file.

**Cost.** A temporary file that is removed while it is open has one more event. A reader that begins between the removal and the `write` shows it without a path. A reader of release 0.3.0 passes over it.

**Tests.** `frame_that_is_replaced_before_its_close_is_known_has_its_write`, and the story `a_file_that_is_removed_before_its_writing_ends_is_shown_by_its_last_name`. The judges of the simulator and of the independent check excuse no removed file any more.
