# W3306: a write through a hard link has no event under that path

**Found by** an independent test of backups and events.

**How it showed.** A frame was published by `ln`, and then overwritten by its published name. `baton events /moana/published` showed neither `truncate` nor `write`.

**Cause.** The reader kept one name of each file, and dropped the event if that was elsewhere. The simulator's judge allowed it.

**Rule.** An event is left out only when all of its file's names are known to be elsewhere.

**Fix.** The reader keeps a file's names, and knows whether those are all. They are if the file was made among the events that it has read, or if the file's count of links says so. Otherwise it searches the tree that was asked for, as it did for a file that had left its birthplace. If that search gives up, the event is shown without a path.
To keep several names from the events alone, as was proposed, misses a link that is older than the first event that is read.

**Cost.** For a path below the volume's top, an older file that is written costs one request, unless a listing has told its count of links. One with names that the reader has not seen costs a search of up to a million names in each round in which it is written. We have not timed that.

**Tests.** `write_through_a_hard_link_is_shown_under_each_of_its_paths`, and the story `a_file_with_several_names_is_shown_by_the_one_that_was_asked_for`. The judge of `baton-sim --events` now wants the event under any of the file's names.
