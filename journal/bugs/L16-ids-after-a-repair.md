# L16: ids were used twice after a repair

## How it showed
After a restore, an old descriptor truncated a new file. After making do with an older head, a `mkdir` wiped a live directory. After a lost log was given up, two files shared an inode. After a restore on top of newer objects, abandoned records were replayed over synced data.

## Cause
Counters went back with the objects that held them, old mounts were still members, and nothing removed the records beyond a log's end.

## Fix
`adopt` raises a *generation*, and each generation has terms, inode numbers and directory serials of its own. It also deletes the records that no replay reaches, and its new id shuts old mounts out.
Making do needs no command, so it must show by itself: every head now has an anchor from its first write on. One that is found without is marked for good, and numbers its new subdirectories by their inodes, which no head holds.

## Cost
One more small object for each directory that is written only once. After `adopt`, new inode numbers are above 2^46, and the id of a new subdirectory of an old directory is about four bytes longer, or seven after making do, so that fewer levels below it can move by themselves.
A generation allows for 2^36 files of one shard and 2^32 subdirectories of one directory in the past that is given up. The store's format is 10.

## Tests
The four cases of L16, `procedures::a_restore_in_a_directory`, and the stories `a_directory_that_makes_do_with_an_older_head_never_repeats_an_id` and `a_new_generation_repeats_no_id_and_no_inode_number_of_the_past_that_it_gives_up`.

## Attack
The first story fails without the mark on the head, and the second without any one of a generation's terms, inode numbers and serials.

## A whole store that is put back without `adopt`
Its counters go back too, and a descriptor of a mount that was left running truncated another file. The store cannot know, but the mount has seen more. Every reply now has the term, the date of its fence, and the log's position.
A new link begins with the last of those, and the shard compares it with its last 64 fences before it serves the link. A client that has seen more is turned away, and fails all calls from then on. So the numbers that are drawn again are known to no client that still works.
One that has seen a later term than the shard's own may only have met a successor, so its link is closed, and it waits.

That costs three numbers in each reply, a message on each new link, and a date for each fence in a checkpoint.
The tests are the cases `mount_that_outlives_a_store_put_back_without_adopt` and `mount_that_outlives_a_snapshot_put_back`, and the story `a_client_that_has_seen_more_than_the_store_has_is_turned_away`.

A client that claims to have seen any term or position, during a replay or after it, only loses its own link (`a_client_that_lies_about_what_it_has_seen_costs_nobody_else_anything`).
