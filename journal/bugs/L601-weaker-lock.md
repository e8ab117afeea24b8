# L601: any lock on the same file stood in for a lost one

## How it showed
An independent test of the core found it. A process lost an exclusive `flock`, took a read lock on one byte with `fcntl`, and could then overwrite what the next holder had synced.

## Cause
A lock counted as taken anew if one byte overlapped, whatever its kind and mode.

## Fix
The new lock must be of the same kind, and cover each lost byte at least as strongly.

## Cost
Another mount's register has only the span from the first byte to the last. So a process that had several ranges there must lock that whole span, or close the file.

## Tests
`weaker_lock_stands_in_for_a_lost_one`, and the test in `locks/spans.rs`.
