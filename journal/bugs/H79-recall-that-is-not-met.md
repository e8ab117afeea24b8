# H79: a rename waited 16 s for a directory's delegation

This is open.

## How it showed
On 541b7335, `baton-sim --strained --trace 7193451` ends with a rename that took 16.7 s. It began just after three servers had been killed, and met no other fault.

## Cause
It is traced only in part. The rename waited for the recall of its target directory from client 3. That client answered everything else at once, and each reminder with `Flushing`, but never gave the directory back.
The recalls stopped after eight seconds, and the wait ended seven seconds later. We do not know what the client was waiting for. The run lost nothing.

## Fix
None has been tried.

## Test
It has none yet but that seed.
