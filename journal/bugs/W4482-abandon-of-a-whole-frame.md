# W4482: a whole frame shows `abandon`, even twice

**Found by** a reading of [the journal of events](../events.md#a-writer-whose-right-lapses-w1942).

**How it showed.** A writer was silent while another mount mapped its file. That gave an `abandon`, although the writer lost nothing and later finished. If it expired instead, there was a second.

**Cause.** The lapse of a grant made an event. Since W1942 a lapse leaves a grant of no bytes, whose end makes another.

**Rule.** Each right to write ends in exactly one event.

**Fix.** A lapse makes none.

**What stays.** A mount that dies or expires between a `close` and the logging of its release shows one `abandon`, which says only that the file may be unfinished. No shard can know better. Linux tells a mount of a last close only after `close` has returned, and to wait at every other close would call a half-written file finished when a child process exits.

**Tests.** The story `a_frame_is_finished_by_a_writer_whose_right_to_write_lapsed_while_it_was_silent`, and its two forms after a takeover and a move. They had asked for the first `abandon`, and now forbid it.
