# W109: `status` named only the first of two damaged blocks

## How it showed
A mount met two damaged blocks within 5 s, and `status` never named the second. A tester of the operator's tools found it.

## Cause
A client sent one report of each kind in 5 s, and dropped the rest.

## Fix
At first it named up to 16 different damaged objects in that time. But a report was still an event: it was shown for an hour even if the block was mended, and forgotten if its server restarted.

Now a client has the servers' list follow its own. It names each damaged object, up to the 32 that `status` lists, and one line for the rest. It repeats them whenever it makes a new link.
Once it has read all that had failed, from the store and not from a gateway's cache, it tells every server that the block is mended. That is a report with a fixed text, which an older server merely shows.

A block that no program read again still stayed listed for an hour. We had turned down having each mount look, since 4,000 of them would. But no server can: it has not the block's hash.
So a mount now reads one doubted stripe of each block that it has reported, after a quarter of the time since then, and at least once a minute.

The block of a removed file also stayed listed. At each look the mount now asks for the file too, and withdraws its report if the file is gone and its volume has no snapshot.
That the block has left the store would not do as a sign: a block that the store has lost looks the same.

## The rechecks go
A block still stayed listed as damaged for an hour if its mounts had gone, or if its file was removed from a volume with snapshots. Two rounds of rechecks had only narrowed that, since the list claimed a present state that nobody knew.
So the report now claims only what is known: "met at 12:03 and not checked since". It stays out of `/health`, where one bad read had marked a whole mount as unhealthy for an hour. `baton fsck --deep` gives the present state.
The rechecks are deleted, and with them the two cases that asked for them. A good read by a program still ends the report.

## Cost
Up to 33 reports for each new link of a client that has met damage. A mended block that nobody reads, or the block of a removed file, is listed as a past event for the hour, and counts in `baton_problems`.

## Tests
The cases of W109 in `testing/cases/stores/damage.py`.
