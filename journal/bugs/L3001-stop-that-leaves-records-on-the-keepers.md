# L3001: a copy that was made after SIGTERM lacked synced files

An independent test of keepers let the metadata's store turn read-only, fill up or stall, and stopped the servers as the manual says for a backup. Each ended with status 0, `baton down` said "Stopped", and `adopt` took the copy. It lacked up to 145 synced files.

**The cause:** syncs go on through the keepers after the store has stopped taking the log. `Server::leave` gave up one second after the read lease, and returned nothing. That had been harmless before there were keepers.

**The rule:** a stop is clean only if the store shows it. A shard that resigns leaves an index without members, so an index that names some may lack answered records.

**The fix:**
- A log on keepers gets 15 s more for its last drains. The server then stops what still runs, reads the indexes of the shards that it has claimed, and fails if one names members or cannot be read.
- `baton down` waits as long as a server may take, and makes the same check for the servers that it has stopped.
- `adopt` refuses a copy whose index names members, unless it is given `--accept-unclean`. That covers copies made after a crash, or of a running store, too.

**What lost:**
- Counting the shards that have resigned needs no read. But a shard that is deposed or damaged on the way needs rules of its own, and `down` would need a second mechanism, since the servers are not its children.
- `down` could read the servers' last words, as it does the mounts'. But their logs may be on the very disk that is full.
- `--accept-incomplete` alone could have been the order. An operator who only gives up a tenth of a second would then waive the check for missing objects too.
- Ending the segment when the resignation begins would make the last lease's changes durable at once. It would also slow every hand-back to the store's pace.

**The cost:** a stop reads one or two objects for each shard. With a store that does not answer, it takes up to 25 s longer. Adopting a copy that was made after a crash needs one more flag.
A server that had crashed before `baton down` does not make that fail. Its keepers' disks stay, and `adopt` refuses the copy.

The four cases in `keepers/stops.py` failed before the fix.
