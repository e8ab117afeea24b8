# H22: compaction took a server far past `--memory`

## How it showed
One file of 8 MiB, which used a sliver of each of 260 blocks, made a server with `--memory 512MiB` take over 1,100 MiB.

## Cause
A job fetched all of its window's blocks whole and at once, and kept them until it ended.

## Fix
A job has at most 4 MiB of blocks on their way, and keeps only the bytes that are in use. So it holds about 8 MiB, and a shard runs sixteen jobs at most.

## Cost
A window of many large blocks is read one block after another.

## Tests
The case `compaction_of_slivers`.
