# H310: `SEEK_DATA` over a huge hole in a snapshot did not return

## How it showed
Over a hole of 1 PiB, one `lseek` had no answer after 20 s. An independent test of a studio's daily work found it.

## Cause
It made one request for each 256 MiB.

## Fix
The span grows 64 times with each step, as in a live file.

## Cost
None.

## Test
The case `seek_over_a_huge_hole_in_a_snapshot`.
