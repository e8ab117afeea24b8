# K21: an open file goes stale if no hold is left for it

## How it showed
We found it by reading. A mount that has used up its share of a shard's holds opens one more file, and another mount removes that. Reads of it then give `ESTALE`.

## Cause
Only a hold keeps a removed file, and their number is bounded. An `open` for reading takes none until the file's capability is revoked, so it has long returned when the hold is refused.

## Fix
A client that has no hold already says four times in each read lease that it has the file open. That now renews the orphan's life. It costs a thief nothing, and too many orphans stop all removals,
so it counts only while the shard has less than half of the orphans that it may have, which is twice its limit of holds.

Some bound must stay: each removed file that is kept takes memory, and a shard has only so much (D52). To refuse the `open` instead, every `open` would have to ask a server.

## Test
`a_file_that_is_opened_when_no_holds_are_left_outlives_its_name`, in the simulator's `crowds.rs`.

## The exact conditions in release 0.2.0
- With the default `--memory`, a shard has at most 524,288 holds and locks, besides a reserve for each credential, and one mount 131,072 of them. Beyond that, writing or locking another file fails with `ENFILE`, and the shard takes no
  directory from another. The holds that only cover an open file end at twice those numbers. A client that is refused one still keeps a removed file, up to a bound (K21).
