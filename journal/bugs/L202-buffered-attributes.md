# L202: a directory's `fsync` missed its files' buffered attributes

## How it showed
With `buffer_names`, a file was given mode 600 and a new owner, its directory was synced, and the mount was killed. The file came back as 644 and root's. A `chmod` by path just after `close` was lost too, though only open files are said to be buffered.

## Cause
Such attributes ride in the file's own flush, and the directory's sync flushed only the directory. Whether to buffer was decided by the hold, which outlasts the `close`.

## The rest of its kind
Five stories failed before the fix. The sync may come from another mount. The file may have been renamed or linked into the directory, by either mount. A subdirectory's times are buffered too. And a loss of attributes was not reported by the directory's sync.

## Fix
A file buffers attributes only from its birth until it is closed, linked, renamed, revoked or looked at. So it is in the directory in which it was born, and nobody else has it open to sync it.
`close` counts from FUSE's `FLUSH`, since `RELEASE` comes only after the call has returned.

A directory's sync flushes the files born there that have such attributes, and any that may have been renamed since. `AwaitBuffered` has the shard ask other mounts for theirs.

## What we did not do
- Flush all buffered attributes of the mount, as a journal would. A sync would then wait for servers that have nothing to do with its directory.
- Have each reader of the directory wait for them. Attributes follow their file's data, so a lookup would wait for uploads.
- Use `Sync` for the other mounts' part. It needs an append, so a clean directory could not be synced while the log is refused.

`AwaitBuffered` first depended on all edits so far. That hid the sabotage of `SyncsAskTheOwner`, and its story noticed.

## Cost
One more request for each `fsync` of a directory, and one for each change of attributes after a `close`. Neither was timed.
Another mount's sync of a directory does not store the buffered times of a subdirectory, which another shard may own. A sync of the subdirectory does.

## Tests
Five stories in the simulator's `delegations.rs`, and the cases in `names/buffered.py`.
