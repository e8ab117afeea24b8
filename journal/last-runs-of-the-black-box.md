# The last runs of the black box

## P1980 was four gaps in the check, and no bug of the product
Both rounds of `edges` had failed with `EIO` from the load `stamp`, "as it made or renamed something" just after a mount had been killed. Their histories were gone.
The same two seeds, 35198 and 35199, failed again on `78ff799d`, but by one error each, and neither was of `stamp`. A seed fixes the faults and not the races.
So we aimed at the symptom: the loads of `edges` that change names, `kill-mount` alone, and three times the pace. The first such run (35101, at the usual pace) showed nothing. The second (35201) showed all that follows.

| What failed | Why | Promised in docs/semantics.md | The mend |
|---|---|---|---|
| `stamp`'s "mkdir", "create" or "rename" | One record held the change and the sync after it, which is a `syncfs` one time in five. Once the sync had its own record, 16 of those failed and no change did, but for the next row. `claim` hid a `syncfs` too, which failed 35 times | A `syncfs` fails until the dead mount's loss is acknowledged | The recorder. The sync is now held to the bound for syncs, and must fail if a write is known to be lost |
| 131 changes of every load on one mount, within 0.8 s | `handover` held an exclusive lock there when it was killed, and then waited 2.1 s in a call on another mount. The new mount's log named that process | A lost exclusive lock stops everybody's changes until its holder closes the file | The load records how long it held each lock. The judge excuses `EIO` of a change on that mount, from the death until the close or an acknowledgement |
| `handover`'s rival, on a mount that no fault had touched | One process plays two machines. It had just lost its lock on one mount, and opened the file with `O_RDWR` on another | A lost lock stops its holder on every mount of its kernel, and such an `open` counts as a change | The judge excuses `EIO` of that `open` alone, and only if the holder's mount was lost meanwhile |
| `meddle`'s `link` | Its file was incomplete. The judge knew that refusal only from the load `link` | Such a file cannot be linked | The judge excuses the `link` and not the `unlink` after it, and condemns a link of a file that lacks a write |

We first took the third for a bug of the shard, since the mount logs "this client expired" for it though it has not. That text is shared by every refusal for a lost lock or write.
We take the 418 errors of the earlier run for the second row, which alone gives so many, but cannot show that.

The second row is the blunt fence that was chosen for lost locks. A render node ends it by `kill_lock_holders`, which the black box does not use, and `scripts/check-healing` does.

For the third row we could have had the rival open its file before the lock is taken, and excused nothing. But then no run would open a file that another mount has locked.

## Inherited losses
The check deletes no records of losses, and starts a killed mount on the same machine. But its rule that nothing may vouch for a lost write seldom had anything to judge: nothing at all in 14 kills of seed 35201.
The audit can prove a loss only of a growing file or a log, and their followers force each write out at once. The new load `inherit` has no followers. With it 15 faults gave that rule 41 calls.

## W1302
The check used to unmount a dead mount at once, by force, and conceded W1302 whenever that had beaten the watchdog. It now waits for the watchdog to end, and concedes only after `abort-mount` and without keepers.
A watchdog that outlasts ten seconds excuses nothing.

## Stripes
With `--striped`, two of the four shared directories and most that the loads make have stripes. No command moves one stripe, so the run relies on the servers to deal them out, and asks `baton where` every three seconds.
In seed 40393 the stripes were on two or three servers in 49 of 62 looks.

## The split
The 2,500 lines of `scripts/check-black-box` are now `testing/black_box`. The loads and the rules were moved by a script, and the cluster and the faults by hand. Each client keeps its name, and so its dice.
Before and after, the judge printed the same bytes for five kept histories, two of which fail, with and without `--strict`, and judged the same 118 planted histories rightly.

## W2120: `getcwd` after a mount's own rename across shards
Seed 40189 of `rivals-options` broke "D4 names" with no fault in force. A process renamed the parent of its working directory to another shard's directory. 29 ms later another mount renamed it again, which took 12 ms, and `getcwd` gave the old name for 0.8 s.
The judge concedes W9 only after a rename that has waited 50 ms for the mount, so it was right to condemn this.

The rule is that a directory's rename waits for every mount that may be working below it. The shard takes those to be the holders of its attributes, and keeps them as watchers when a rename revokes those. It left out the caller, who on one shard gets them back in the answer. Across shards it does not.
A script showed the stale path in 65 of 75 tries. The participant now keeps the caller as a watcher too, for a read lease as any other, and the script showed it in none of 75.
The case fails on `78ff799d` at its first rename, and passed 20 times of 20 with the fix.

The script does not quite repeat the history. There the process had looked at `..` between the two renames, and in the script such a look heals the mount. We take it that the look was answered without a lease, and have not shown that. The fix covers the history either way, if the mount held the attributes before its own rename.
We did not have the mount fetch the attributes again after its rename. That would cost a round trip, and rely on getting a lease.

## P2121: `EINTR` from io_uring, with no race
The reports' black box got one `EINTR` in seed 41006. Its record does not name a change that fails, so we replayed that client's dice on a local disk until 1,087 records had agreed: it was a write by io_uring at offset 6,000.
Another mount had just lengthened the file from 3,000 bytes to 12,100 and synced it, while one server was mute and another's connections were reset.

By our reading, the mount had learned the new size from a fault of its mapping and not from a `CatchUp`, so it had not passed the inode's lock. It keeps the sizes that the kernel may believe as spans, and 6,000 lay in one. So it took the write for a possible append, which it refuses.
64 tries without faults did not show it, nor did six with the mount frozen meanwhile. It stays open. The error is honest, and the black box does not concede it.

## Two failures that stay
Both came at a load of about 280. We added no concession for either.

**W1302 without `abort-mount`.** In seed 40893 a file that the mount had only read, through a descriptor that could write, gave `SIGBUS` after a plain kill until the acknowledgement. The check had waited for the watchdog.
We take it that the watchdog got too little of the processors for its two seconds. No log says so. The reports' check met the same symptom in seed 41009, where an `umount -f` follows the kill at once.

**The symptom of S3, on a mount that was not frozen.** In 40893 again, `fchmod` gave a file's new owner `EPERM` just after another mount's `chown` had returned. That is a wrong answer.
The `chown` had taken 2.07 s, while two keepers were away, and returned as a takeover ended. A shard forgets a watcher after a read lease, which is 2 s, and does not log its watchers. Either could have left that mount without its `CatchUp`. It is not traced.

## Every run of a round
Build A is a release build of `78ff799d`. B is a debug build of some commits later, with the fix of W2120. **Neither is the last build.** The six cores were shared with compilers, and the machine's load was from 100 to 290.
The first two runs are from before the mends of P1980. The reports' check is a copy that starts keepers and knows the records of losses.

| Round | Seed | Build | Operations | Faults | Result |
|---|---|---|---|---|---|
| `edges` | 35198 | A | 142,886 | 18 | **Failed:** D17 no failure |
| `edges-options` | 35199 | A | 106,310 | 22 | **Failed:** D17 no failure |
| `rivals` | 40188 | A | 77,678 | 17 | Kept. It conceded W9 7 times |
| `defaults` | 40193 | A | 144,590 | 15 | Kept. It conceded W9 10 times |
| `locks` | 40197 | A | 15,823 | 13 | Kept |
| The reports' check, `kill-mount` alone | 41001 | A | 76,324 | 17 | Kept |
| `stripes` | 40393 | A | 195,918 | 24 | Kept. It conceded W9 11 times |
| `neglect` | 40186 | A | 60,614 | 18 | Kept |
| `inheritance` | 40401 | A | 97,671 | 15 | Kept |
| The reports' check | 41002 | A | 109,395 | 17 | Kept |
| The reports' check | 41003 | A | 139,667 | 21 | Kept |
| `outages` | 40187 | A | 39,072 | 15 | Kept |
| `options` | 40195 | A | 182,247 | 23 | Kept. It conceded W9 8 times |
| `defaults-farm` | 40194 | A | 196,362 | 16 | Kept. It conceded W9 7 times |
| `options-farm` | 40196 | A | 161,935 | 19 | Kept. It conceded W9 2 times |
| `rivals-options` | 40189 | A | 77,377 | 14 | **Failed:** D4 names. It conceded W9 5 times |
| `without-keepers` | 40185 | A | 143,925 | 16 | Kept. It conceded W9 4 times |
| `edges` | 40598 | A | 127,600 | 21 | Kept |
| `edges-options` | 40599 | A | 153,850 | 21 | Kept |
| The reports' check | 41004 | A | 113,046 | 20 | Kept |
| The reports' check | 41005 | A | 108,274 | 18 | Kept |
| `edges` | 35198 | A | 138,515 | 19 | Kept |
| `edges-options` | 35199 | A | 121,402 | 22 | Kept |
| `rivals-options` | 40189 | B | 69,581 | 14 | Kept. It conceded W9 7 times |
| `rivals-options` | 40689 | B | 35,174 | 10 | Kept. It conceded W9 3 times |
| `stripes` | 40693 | B | 133,308 | 20 | Kept. It conceded W9 3 times |
| The reports' check | 41006 | B | 97,290 | 20 | **Failed:** D no failure |
| `rivals` | 40688 | B | 104,273 | 18 | Kept. It conceded W9 4 times |
| The reports' check | 41007 | B | 100,092 | 20 | Kept |
| `edges` | 40798 | B | 112,622 | 23 | Kept |
| `locks` | 40797 | B | 15,728 | 19 | Kept |
| The reports' check | 41008 | B | 107,860 | 19 | Kept |
| The reports' check | 41009 | B | 75,109 | 22 | **Failed:** D no failure |
| `defaults` | 40893 | B | 150,808 | 19 | **Failed:** D17 no failure; D44 owners. It conceded W9 7 times |
| `inheritance` | 40801 | B | 83,529 | 15 | Kept |
| `edges-options` | 40899 | B | 77,759 | 16 | Kept |
| The reports' check | 41010 | B | 98,865 | 16 | Kept |
| The reports' check | 41011 | B | 122,496 | 18 | Kept |
| `defaults` | 40993 | B | 161,920 | 19 | Kept. It conceded W9 6 times |
