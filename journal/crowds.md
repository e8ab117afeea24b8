# Work that grew with the crowd (H204)

## The problem
`scripts/bench --mounts 0 fanout --clients 4300 --seconds 12` kept its writer waiting for 3 to 13 s, behind healthy readers. Readers that go without a capability for a second take holds,
and each read then walked all of them to find the writer. That made the shard slower, and so more readers took holds.

## What grew
| Work | For each | Now |
|---|---|---|
| Finding the buffering writer, other writers, or locks | read, hold, listing, lock | `state/hold_table.rs` indexes holds by role |
| Counting the crowd, to charge the turn for it | request that had waited | Each walk charges what it visits |
| Waking all that waited for the file | reader's hold | Only a buffering hold wakes |
| Waking every `CatchUp` | flush | They have a wait of their own |
| Walking all watchers | `CatchUp`, so every append of a crowd | They share a walk's verdict |
| Collecting all locks, and passing over all waiters | lock, unlock, poll | Waiters are filed by what they want, and one obstacle stops all alike |

A trial had an index of buffering holds only, which a replay had to rebuild, and spared readers the charge. It gave 0.3 s, and left the other rows.
Waiters for different bytes of one file are still visited one by one, within the old limit on comparisons. So are all locks, for `F_GETLK` of an exclusive one.

## Figures
The writer's longest wait, in ms:

| Machine | Before | After |
|---|---|---|
| Quiet, 32 cores, five runs | 3,078 to 13,340 | 164 to 262 |
| 4 cores of one whose load was 20 before, and 70 to 155 after | 8,885 | 365, 367, 652, 979, 1,098 |

The first five rows were measured together, and what each gains alone is not known. The last came later, and this load has no locks.
What is left is mostly the kernel: in a profile, no function of ours had more than a twentieth of the shard's thread.

## The wait for every watcher
A write still waits for all who have the file open to catch up, which is a second round of 4,300 messages. The benchmark's clients have no kernel, so for them it does nothing, and we could have left them out.
We did not: mounts need it, and the figure would no longer have said anything about them.

## Tests
The shard's `crowds.rs` runs each story with 50 and with 400 clients, and compares the tries, keys and messages for each. It asserts no time.
