# H311: a read of a block with one bad replica aborted a daemon of Ceph

## How it showed
An independent test of the stores flipped a byte on a replica's disk. On Ceph 16.2.15 that daemon ended with `FAILED ceph_assert(is_primary())`.

## Cause
Blocks were read with `BALANCE_READS`. A daemon that meets a bad checksum begins a repair, which only the primary may do.

## Fix
Every read goes to the primary. The repeats of a late read have gone too, since they would all go to the same daemon.
Asking a replica only when the primary is late would still abort a daemon, and just when another is in trouble.

## Cost
One daemon serves a popular block where three did, unless gateways cache it. A read whose primary is frozen waits until Ceph marks that down; [replicas stopped answering too](../hedging.md), but later. Neither was measured.

## Test
The case `read_of_a_block_with_one_bad_replica`.
