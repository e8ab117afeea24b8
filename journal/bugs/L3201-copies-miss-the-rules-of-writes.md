# L3201, L3103, L4401: `copy_file_range` and `fallocate` missed the rules of `write`

**Found by** independent tests of mounts (L3201, L3203) and of striped directories (L3103). L4401 came from looking for the same mistake.

## How it showed
- L3201: on a mount with `-o sync`, `cp` succeeded, the mount was killed, and the copy was empty, in 24 of 24 copies.
- L3103: a file lacked a lost write. A program sought its end and added a segment by `copy_file_range`. The loss was then forgotten, so the file was read, synced and renamed.
- L4401: a punch beyond the file's end, which changes no byte, ended the loss of an append too. So did a `ZERO_RANGE` after a seek to the end.

## The cause
The mount had three ways to change a file, each with its own copy of the steps around the change. The copy's asked only the flags of the `open` whether it was synchronous, and Linux adds the mount's `sync` only to a `write`. Only `write` asked whether its caller had sought the end.

## The rule and the fix
A call that changes a file takes one way, and only the source of its bytes differs.
- `Files::change` in the mount has the steps before and after: the mode, the last page, writing through, the sync, showing to watchers, and the position after a seek.
- `OpenFile::put` is the one place that decides whether a part continues the file from its end. The library's `Part` now has holes, zeros and room too, and `File::put_as` is the one place that turns a part into a change.
- A hole mends only the lost bytes that lie within the file.

The position after a seek now moves on when a call has succeeded. Before, it moved first, so the retry of a failed append would have counted as mending.

## Options that lost
- **Declining small copies,** so that Linux makes them by `write`. That would delete a path, but Linux then reads through the page cache in pieces of 64 KiB, which has U7, and makes sixteen commits for a MiB on a synchronous mount.
- **Writing every copy through.** It needs no knowledge of the mount's options, but costs each small `cp` a commit.

## A wrong guess
We expected that `fallocate` would take in a store beyond the file's end, since it lacked that step of `write`. It did not on Linux 7.3. It has the step now, and the case stays as a guard.

## Cost
`fallocate` on a synchronous descriptor or mount now syncs the file, and so fails on an incomplete one, as `write` does.

## Tests
`testing/cases/copies/rules.py`. On `48cf456b` the cases of L3201 and L4401 fail, and so does `call_after_a_seek_to_the_end_hides_a_loss`.

## A bug that the fix caused (P4541)
An independent test of the fix found that a synchronous copy could no longer continue an incomplete file. Its first attempt, by the store, landed nothing and synced all the same, before the descriptor counted as an appender's. An attempt that lands nothing now does nothing more. The same test pointed out that the position after a seek should move only once the sync has succeeded too.
