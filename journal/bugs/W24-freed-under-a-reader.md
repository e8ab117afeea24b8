# W24. A removed file was freed under a reader that had it open

## How it showed
In the simulator's seed 32012787 with `--squashed`, once in about 20,000 seeds. A client had a file open, and another removed it. A third wrote to it on a full store, and closed it. The first one's next read failed with `ESTALE`.

## Cause
The writer's `Reconcile` discards its kept writes and frees the file unless another client is among its `expected_holders`. The reader had taken no hold. Why it was not expected has not been traced; the file had just moved to another shard.

## Fix
None yet. It is open.

## Cost
None.

## Tests
`a_removed_file_stays_usable_for_a_reader_when_anothers_kept_writes_to_it_are_discarded` in `testing/sim/tests/stories/seeds.rs` is allowed to fail.
