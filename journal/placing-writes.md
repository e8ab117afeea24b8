# What may decide that a write replaces bytes

## The problem
A design review found that one model authorised two kinds of destruction. `Size` keeps the sizes that the kernel may believe. If it had wrongly ruled one out, an append at that size would have overwritten synced bytes,
and the truncate with which Linux follows a failed asynchronous write would have been made. Nobody has seen the model wrong, but nothing checked it.

## The rules now
| Request | What decides | The model's part |
|---|---|---|
| A truncate through a handle | The caller's stack, which shows whether a program has asked. Any other is refused | None. The corrections and the `EINTR` after a possible rollback are deleted |
| A write by a system call | The call's flags, which are now always read | None |
| A write by io_uring or the kernel | It replaces bytes only if the model rules an append out, and the kernel's own size is one that the model allows, and is not the offset | One of two witnesses. If they differ, the write fails with `EINTR` unless its offset is right either way |

The review also proposed to refuse every write of a ring through `O_APPEND` that is not at the end. That would break `RWF_NOAPPEND`, which is documented to work, and the same doubt would remain without `O_APPEND`.

## Cost
Single runs on a very busy machine, where only the new build had debug assertions. An overwrite of 4 KiB took 35 µs against 24.
With a look at the kernel's size for each, fio's overwrites by io_uring fell from 5,900 a second to 2,100. So a look that finds the file's true size now serves until the file is resized, or another mount writes it. Rings that share a file still pay for each.

## A test that failed now and then
`racing_write_by_io_uring_fails_once_and_changes_nothing` once said that its write had returned 100. We suspected the model, and a recent change of it at `open`. Both were innocent.

The case freezes a mount, and begins a ring's write behind it. But io_uring first polls the file, and a mount's first poll is a request. The thread's stack showed it waiting in `fuse_file_poll`: it had not taken the inode's lock, nor read the size.
When the mount woke, its catch-up raced with the ring's worker. If the catch-up won, the write began under the true size, could be no append, and was rightly made. That happened in 1 of 100 runs.

With the caller starved after its poll, it happened in 3 of 3. An `RWF_APPEND` in its place then landed at the true end in 3 of 3, so no append was in the wrong place.

The helper now has the poll refused beforehand, and asserts that the call is in the kernel's write before it wakes the mount. The case's verdict is unchanged.
