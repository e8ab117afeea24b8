# Copying and removing trees with default options

## The problem
Each change of a name or an attribute waited for two writes to the store, so `rsync` took seven times as long as on MooseFS. With witnesses and buffered names it still took over twice as long.
A trace of the mount (`BATON_LOG=baton_mount=trace`) shows which requests wait. All figures here are from a machine at a load above 100, so trust the counts and not the times.

## Making the options the default
We played 507 cases with both on. One needed durable creates, and now says `dirsync`. Three needed an early `mkdir`, which buffered names had taken away. One failed by the clock, which we first blamed on the load.
It was ours: a hundred processes each had 64 creates unanswered, and an `fsync` waited behind them all (H3). Nothing is buffered now while a window of requests is unanswered.

**A directory goes back at a sync, or after an eighth of a read lease.** It used to stay for two read leases, and a mount that died with it kept others from changing it for a write lease.
A file's `fsync` gives back the directories above its birthplace, and not all, or it would slow a `tar` beside it.

**Witnesses come from other racks** if servers are given `--rack`. The rack travels in heartbeats, so nothing new is stored. To take the next server of another rack would have put a whole rack's work on one server.

## What each change gains
For 415 files in 15 directories, as an ordinary user. The last row is of 6,000 files that another mount had just listed.

| Change | Requests that waited | Time |
|---|---|---|
| `mkdir`, delegations and a directory's times are answered early; a trivial ACL is a `chmod` | `cp -a` waits for 16 of 430 ACLs, and one create | Not timed by themselves |
| A closed file lingers, its times ride in its flush, and its `chmod` passes its bytes | `rsync`: lookups from 373 to 17, attributes from 870 to 471 | From 7.6 to 3.7 s |
| A small new file's rename follows its flush unawaited | `rsync`: renames from 415 to 29 | From 3.7 to 1.9 s |
| Unlinks are buffered | `rm -rf`: 4 of 6,000 | From 5.2 to 1.4 s |

## Beside the peers
One run each, in turn, with `/usr/include/linux` as the tree. Everything shared four cores of a machine at a load of 200, and batonfs had RADOS, TLS and gateways.

| ms | `rsync` | `cp -a` | `tar x` | `git clone` | `rm -rf` | 3,000 creates | Removing those |
|---|--:|--:|--:|--:|--:|--:|--:|
| batonfs | 3,731 | 949 | 1,125 | 1,566 | 520 | 1,427 | 719 |
| MooseFS | 5,727 | 4,072 | 4,023 | 4,564 | 88 | 671 | 250 |
| JuiceFS | 2,334 | 1,749 | 1,461 | 1,572 | 226 | 1,627 | 938 |

So the aims, half the better peer's time for copies and its time for the rest, are not met here. In all of `/usr/include`, the 1,907 files above 16 KiB made up 19 s of `rsync`'s 30 s of waiting, in their renames, and most of the rest was the `chmod`s.
`rm -rf` waited 3.8 s for its 825 `rmdir`s, each of which takes three round trips, and 0.9 s for unlinks.

## Choices
**No general queue.** Commit 0dd601f had one for all changes, and would have been a rewrite. A buffered unlink or rename is instead the plain request, with its directory's token and the time that it has shown.
It counts among the directory's unanswered names, so all that waits for a buffered create waits for it too.

**Only what a copy does is buffered.** Unlinks are after eight in a row. Files linger only once a program has set a file's times just after closing it. A rename must go to a free name in the same directory, and its file must need no upload,
since whoever looks in the directory waits for it. So a frame or a version that is published by `rename` still hears of a full store, and a replaced file never comes back.

**A delegation that removes is a second kind.** It takes the directory from up to four readers at once, and covers the files born there, since `fstat` shows a link count. To cover those always would have made every staging directory undelegable.

**A rename never passes its file's bytes.** We first let it go if those were kept, so as not to block the `rm` that makes room. But had the mount then died, an empty file would have had the final name.
Now such a flush may use the store's reserve, as its create does. While the log itself is refused, the rename is kept with it. If the bytes are lost, or meet damaged metadata, the rename is withdrawn and reported as lost.

**The `chmod` of a closed file still waits** for one round trip, because [L202](bugs/L202-buffered-attributes.md) demands that it outlive its mount. That is the one wait left for each file of `rsync`.

**Not built.** An early answer to a file's flush would have the client keep its bytes until they are settled, and gains nothing once the rename does not wait. An early release can come back when three servers die.
To skip the lookup before a create in a shared directory, the mount would have to answer "absent" on the word of the caller's stack, which is a guess.

## Wrong guesses
- **"A buffered unlink needs no token, since its deadline guards it."** After the hold had expired, the shard called it overdue for half an hour, and the client never heard why.
- **"A refusal needs no recall."** That held while a delegation only added names. The simulator found `EEXIST` for a name whose unlink had returned. The client now confirms `EEXIST` and `ENOTEMPTY` by a look, which asks the holder.
- **"`rsync` waits in its rename."** Most of its wait was in the `lstat` after `close`, behind the flush that had released the hold.
- **A tree with 15 directories hid the cost of giving them back.** `rsync` makes directories long before it fills them, so in `/usr/include` the first files of each went the slow way.
  A client whose creates have mostly been buffered now asks at its first create in a directory, and waits for the answer.

## Tests
The stories in the simulator's `delegations.rs`, its mode `--trees`, and the cases in `names/buffered.py`.
The judge tells a buffered call by its having waited for nobody. So it fails seed 996 of `--trees`, one of 1,200, where a create waited for its delegation, was buffered, and was lawfully lost with its client.
The history should record which calls were buffered.
