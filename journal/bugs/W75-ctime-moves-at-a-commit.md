# W75: ctime moved when a write was committed

## How it showed
xfstests' generic/423 writes a file, closes it and looks at it twice. The second look showed a later ctime. `tar` takes that for a file that changed as it was read.

## Cause
The writer showed the time of its last write as the ctime. The shard set it to its own clock at the commit.

## Fix
The shard takes the time of the last write, if that lies in the last 5 s of its own clock. Otherwise it uses its own, so that no client can date a change far back or ahead.
The ctime still rises with every commit.

## Cost
A writer whose clock is slow can date a change up to 5 s too early. So can one that is frozen before its commit, and a backup that goes by ctime should begin 5 s before its last one. The ctime still moves at a commit that takes longer than that, or if the writer's clock is ahead.

## Tests
`the_commit_of_a_write_leaves_its_ctime_as_it_was_shown` in `posix/io_paths.rs`, and generic/423.
