# L1404: a copy of the store from before keepers was served

## How it showed
An independent test of keepers put back a copy from level 16, which names no keepers. A server that had only run with keepers had no mark against it, and served it.

## Fix
Each server notes on its disk that the file system has keepers, and then refuses a lower level. The level rises only while every listed server answers.
A server that refuses such a copy also writes its marks into it, as one that meets any other older store does. Nobody serves that copy afterwards.

## What is left, and why no fix exists
A machine that has no such note can serve the copy if it is the first to start on it. It has either been off since before the keepers and still has its older note, or the copy is from before the first server ever started.

Take one history in which the cluster stops when the copy is made. Take another in which it goes on without that machine, gains keepers and stops, and the copy is put back.
The machine's disk and the store have the same bytes in both, and no server runs in either. The keepers know better, but nothing names them, and they call nobody. In the first history the server must start, since stores of levels 12 to 16 must open.

Only something outside both can tell them apart. An option that names the keepers would be missing on that very machine. Formatting at level 17 would end the second way, but `format`, `server` and `mount` must keep working without keepers.

## Tests
`keepers/older_stores` and `keepers/away_machines`. In the latter, `no_machine_that_knows_better_has_started` is expected to fail.
