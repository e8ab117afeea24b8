# W301. An append whose buffer changed was made twice in part

## How it showed
An independent test of files' contents found it. Ten appends of 3 MiB returned 30 MiB, and the file had 34 to 42, while another thread kept a counter in the buffer's last bytes. Records of 2,400 bytes in 300 buffers showed it too.

## Cause
Linux cuts such a call into pieces. At the first, the mount read the whole call from its caller's memory and appended that. It knew the later pieces by their bytes, so one that had changed passed for a new append.

## Fix
**Each piece is appended by itself, and answered for itself.** The mount reads no buffer of a write any more. Other mounts are kept from between the pieces as they already were for io_uring:
the mount keeps the right to buffer until somebody else has had the inode's lock.

The report proposed to know later pieces by thread and offset. That leaves the deeper mistake, which is to write bytes that Linux has not sent. With a buffer that was protected after the first piece, the old code added 4 MiB and returned 2.

Two things had to change, since that path now carries appends that are promised to be whole.
- It gave up the right when another mount was slow to catch up, and ended the call with a short count. That is deleted. We feared the stall of 2 s beside a mapping that [W11](W11-torn-appends.md) records, and did not meet it: a catch-up has since learnt to go around fetches.
- With eight waits for the lock under way it began no ninth, though all eight could have had the lock before the call. Now only a wait that began under the newest piece ends a call.

## Cost
Medians of single runs on a very busy machine. The new build had debug assertions, and the old one had none.

| | Before | After |
|---|---:|---:|
| 4 MiB | 3.7 ms | 3.6 ms |
| 300 buffers of 8 bytes | 0.97 ms | 0.27 ms |
| 4 MiB, while another mount keeps mapping the file for writing | 41 ms | 95 ms |
| 300 buffers, likewise | 22 ms | 50 ms |

A reader can see the first pieces of an append of over 256 buffers before the call returns, as it could those of one over 1 MiB, and as on a local disk.
Another mount's change waits for the whole call, even while that waits out a frozen reader.

## Tests
The cases of W301 in `appends/results` failed before. `append_of_several_pieces_is_short_while_a_reader_stands_still` and `offset_after_a_long_append_that_began_before_its_mount_had_heard` guard what the old code got right.
