# W11. Long appends, and those of many buffers, were torn

## How it showed
Another mount's bytes landed inside one append of over 256 buffers, or of several megabytes.

## Cause
Linux cuts such a call into several requests. The mount joined them only for writes through the page cache, and only up to 512 KiB.

## Fix
The first piece of any append brings the rest along from the caller's memory, up to 64 MiB. One of over 1 MiB is made under the right to buffer, which is not given up before its end.
The pieces of a longer append, and those of 256 KiB or more whose call cannot be seen, keep the right to buffer until the call has ended. No piece is marked as the last, so the mount waits for the inode's lock, which the call has throughout.

A call that cannot be seen, and has over 256 small buffers, can still be torn. Its first piece looks like any append of 256 bytes or more. We tried keeping the right for all of those, which mended it. But beside a reader on another mount that kept
mapping the file for writing, each append of 700 bytes then took 2.07 s instead of 0.02 s: the piece waits for that mount to catch up, which waits for a page, whose fetch waits for the right.
Long appends meet that cycle too. So one that has waited three quarters of a read lease for other mounts, while one of them wants the right, gives it up, and for four read leases that descriptor's appends keep nobody out.

## Cost
Each append of 256 bytes or more costs a look in `/proc`, and a long one a copy in the mount's memory. Other mounts' writes to the file wait for the whole of a long append, and while one does, each piece waits 20 ms for it.

## Tests
The cases `appends_by_writev`, `appending_writev_is_torn` and `long_appends_are_interleaved`.

## Attack
An append of 72 MiB, and one of 8 MiB in a pid namespace, were torn. `very_long_append_is_torn`, `long_append_in_a_container_is_torn` and `long_appends_in_a_container_keep_others_out` pass now.
A sole writer's long `RWF_APPEND` was taken for a plain write, and torn if another mount began meanwhile. Once, its later pieces also overwrote that mount's append. The piece after an appended one is now asked about unless its offset is the file's end, and is never taken for a call's first. Any piece of 256 KiB or more at the end of a file now costs a look in `/proc` (`long_pwritev2_of_a_sole_writer_is_torn`).
`writev_in_a_container_is_torn` is expected to fail.

A reader's mount was frozen during an append of 72 MiB. The append gave way, another mount's byte landed inside it, and it returned its whole length. Now a piece that follows such a wait is made only if the file still ends where the last one did.
Otherwise the call ends with a short count (`long_append_is_torn_while_a_reader_stands_still`). Nothing marks a call's first piece, so within those four read leases a new call can get `EINTR` instead.

## Small buffers (W211)
A sole writer's `RWF_APPEND` of 400 small buffers was torn, since only a piece of 256 KiB was asked about. The rule is now one: any piece that Linux may have cut, and that may be an append, is asked about. If its call cannot be read, as for io_uring,
it keeps the right to buffer until the inode's lock shows that the call has ended. The cases are in `appends/vectors`, and `long_pwritev2_of_a_sole_writer_is_short` passes too.

That costs a sole writer one look in `/proc` for each write of 256 bytes or more at its file's end: 76 to 100 µs for 4 KiB, against 62 to 106 before, on a busy machine. A cheaper way is left to try: to ask nothing, and to pass the inode's lock before the right to buffer is given up.
Appends by io_uring now meet the wait beside a mapping that is described above.

From Linux 6.19 to 7.0 the notice by which the mount waited for that lock takes none. It now makes a call there instead. We have not run such a kernel.
