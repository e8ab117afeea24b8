# P423. Before Linux 6.6 a plain `read` gave `ENODEV`

[No write goes through the page cache](../direct-writes.md) any more, which ends all of this. The rest of this entry is from before that.

## How it showed
An independent test of the clients found it, in a process that had an untouched shared mapping of the file through `O_DIRECT`.

## Cause
To refuse [that mapping](K10-loose-mappings.md), the mount failed every fetch of its process.

## Fix
It answers a fetch of one page whose thread is in a system call. Such a process gets no readahead.

## Tests
The case `read_gives_enodev_beside_an_untouched_mapping`.
