# P301. Writes through the page cache passed a quota without bound

[No write goes through the page cache](../direct-writes.md) any more, which ends all of this. The rest of this entry is from before that.

## How it showed
An independent test of volumes found it. A program set a file's length and filled it with `pwrite`: 150 MiB under a quota of 5.

## Cause
A piece that fails after Linux has copied it is [kept as a mapping's stores are](../cached-writes.md), and no quota refuses those.

## Fix
The first such piece is still kept, since it may have been read. The mount then remembers the volume. Until that has room, each write that could be kept is refused at its announcement, unless the call's arguments show that it only replaces bytes.
To remember the file instead would have let each new file add a piece.

## Cost
While a volume is overrun so, each such write asks for its usage, and an overwrite by `writev`, libaio or io_uring gets `EDQUOT` too.

## Tests
The case `writes_through_the_page_cache_pass_the_quota_without_bound`.
