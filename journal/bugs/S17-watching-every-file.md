# S17: a session that watched every file filled a server's memory

## How it showed
By reading, and then in a test. It takes a read-only credential. A session that says that it has more files open than there is room for counts as watching every file.
Another session then asks for a `CatchUp` of invented files. The shard kept an entry for each file and each such watcher, for as long as that went on watching.

## Cause
The entries were taken to be bounded by the holds and the watchers of single files.

## Fix
Those of a session that watches every file last a read lease, and count against its credential, which may have 32,768. Beyond that it is still told once, if its socket has room, and its answer is not heard.
The announcements that the shard makes for dead writers, which all leave in one turn, count against the same share.

## Cost
If such a credential's sessions are asked about more files than that in a read lease, the further `CatchUp`s wait a read lease, and further announcements for dead writers miss those sessions.

## Test
`what_is_asked_of_one_that_watches_every_file_is_bounded_and_soon_forgotten` in `cores/shard/src/writers/callbacks.rs`.
