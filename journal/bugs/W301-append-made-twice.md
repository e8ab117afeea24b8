# W301. An append whose buffer changed was made twice in part

## How it showed
An independent test of files' contents found it. Ten appends of 3 MiB returned 30 MiB, and the file had 34 to 42, while another thread kept a counter in the buffer's last bytes. Records of 2,400 bytes in 300 buffers showed it too.

## Cause
Linux cuts such a call into pieces. At the first, the mount read the whole call from its caller's memory and appended that. It knew the later pieces by their bytes, so one that had changed passed for a new append.

## Fix
The whole call still lands with its first piece. A later piece is known by its thread and its offset, until the call's length is used up, or somebody else has had the inode's lock. That costs one wait for the lock, by another thread.

## What failed
We first appended each piece by itself, and kept other mounts out by the right to buffer, as for io_uring. That is exact, needs no look at the caller's memory, and passed every case. An independent test of the change then found four new bugs.

| Id | What happened | Why |
|---|---|---|
| W461 | `SIGTERM` left half a record of 300 buffers | Linux sends no more pieces of a killed caller |
| P462 | A healthy mount's append got `EIO` | The right was kept while a buffer's fault waited for a frozen mount |
| H463 | Two appends from each other's mappings stood still for 24 s | Each kept a right that the other's fault needed |
| H464 | One slow reader made 60 MiB take 57 s | Each piece waited for its catch-up |

Together they were worse than W301, so we went back. Appends by io_uring and libaio, and those of over 64 MiB, are still made piece by piece, as they always were. Two things have changed for them.
- They no longer give the right up, with a short count, when another mount is slow to catch up. So others wait for the whole call.
- With eight waits for the lock under way they began no ninth, though all eight could have had the lock before the call. Now only a wait that began under the newest piece ends a call.

## What is left
If another thread protects or unmaps a buffer during the call, Linux stops short, and the file has more than the call returns. Only the attempt above ends that.

## Tests
The cases of W301 in `appends/results`, of which `append_whose_buffer_goes_away_adds_less_than_it_returns` checks what is left against the manual. `appends/held_up` has those of W461 and P462. H463 and H464 have none, since only a clock shows them.
