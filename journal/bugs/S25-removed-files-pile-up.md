# S25: removed files filled a server's memory

## How it showed
By reading, and then in a story. A client can keep a shard from freeing removed files, by keeping a window of requests waiting. It could go on making and removing files meanwhile, and the shard remembered each.

## Cause
Nothing bounded the list of removed files.

## Fix
A change that would add to the list waits once that has four times as many entries as the shard may have holds, which is more than holds can keep alive. A part of a transaction refuses, and its client tries again.

## Cost
A shard removes at most 2,097,152 files in a write lease and a read lease, and fewer with little `--memory`. A thief that has filled the list holds up everybody's removals there until it is revoked.

## Test
`removed_files_that_cannot_be_freed_yet_do_not_pile_up_without_bound`, in the shard's `forgeries.rs`.

## Attack
With `--memory 512MiB` and a write lease of 60 s, 24 processes made and removed 80,000 files beside 2,000 removed files that were open. At the limit their removals waited 37 s for the first to be freed.
No call failed, nobody was evicted, and the open files kept their bytes. With the default lease they did not reach the limit.
