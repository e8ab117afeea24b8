# P3101, W3102: a quota judged a copy by its length

**Found by** an independent test of striped directories and copies.

## How it showed
A volume with a quota of 100 MiB took 640 MiB by `ftruncate` and `copy_file_range` (P3101). The clone of a sparse file with 8 MiB of data got `EDQUOT` with 492 MiB of room (W3102).

## The cause
A copy's flush sets `size_at_least`, since it may end in a hole. The shard took every such flush for a `fallocate`, and asked for the growth of the size.

## The rule and the fix
A flush with any data needs the room that it adds, whoever sends it. Only one with none is judged by the size.

A copy of nothing but holes looks on the wire exactly like `fallocate` with `ZERO_RANGE`. The client sends it as one that no quota may refuse, which is true, since it adds nothing. That needs no change of the wire, and works with a server of 0.3.0.

Two other ways lost. Ending such a copy with one stored zero would spoil its holes. A new field in the flush would have needed a second form of it for wire 20.

## Cost
A copy of holes can lengthen a file in a full volume, where `ftruncate` is refused.

## Tests
`testing/cases/copies/quotas.py`. Both fail on `48cf456b`.
