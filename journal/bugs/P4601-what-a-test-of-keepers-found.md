# P4601 to H4606: what an independent test of keepers found

An independent test of keepers found six bugs in commit 138d6ad2, through real processes. Each showed in three runs of three, and not once its trigger was left out. L4603 and L4605 are fixed, and the other four are open. Each has a case in `keepers/independent.py`.

Four are new since 0.3.0, which passes the same tests: P4601, H4602, P4604 and H4606. Fixes of other bugs brought them. L4603 and L4605 are gaps in the fixes of L4342 and L4345, and were not run on 0.3.0.

## A repair leaves a large directory unreadable (P4601)

The store goes back by some seconds, in which a directory with leaves was written back. `baton keepers repair` succeeds, and all 40 synced files of that directory then give `EIO`. Under a steady writer a loss of 15 s did this to four directories of four, and losses of 2 and 6 s to none.

**The cause:** since L4001's fix, `SpentLeaves::delete_those_due` logs `Edit::HeadCount` for each write of a head with leaves. The repair puts that record back, although the head that it counts went with the store, and `Needs::add` ignores the edit. The successor then refuses the store's head as older, although it is whole and the log has all later changes.

No byte is gone. `baton accept-older` on the directory brought every file back in three runs of three, although its help says that it gives changes up. We considered refusing such a repair. That lost, since it would leave only `adopt`, which loses more than `accept-older`.

## A change at a quota hangs beside a damaged shard (H4602)

A volume is at its quota, and a shard that has none of it is damaged. A create in the volume had no answer after 60 s. It holds the kernel's lock of the directory, so the `unlink` that would make room hangs too.

**The cause:** since W4003's fix, `Handler::check_quota` waits until every shard has answered the census, even one that is known not to start.

## A drill with more keepers wiped the original's rings (L4603)

Everything dies under a writer, and an adopted copy is tried in the usual directory with `baton up --keepers 5`, where there were three. It wiped the original's rings, which alone had the last synced changes.

**The cause:** `Local::start_keepers` put the disks aside only if all keepers' credentials were outdated. A new keeper has none, and so counted as current.

**The fix:** `baton up` puts the disks aside if some keeper's credential is of another store and none is of this one. A keeper without a credential no longer counts. `drill_with_more_keepers_keeps_the_originals_disks` failed before the fix.

## A repair refuses for a file that is gone (P4604)

Only the metadata goes back. In the lost time a scratch file was made, compacted and deleted. The repair refuses, since that file "would lose its older bytes". That leaves `adopt`, which loses all synced changes of those seconds.

**The cause:** since L4004's fix, `Needs::add` wants every block that any record names, even one that a later record gives up.

## The first clients are served before the logs have keepers (L4605)

For up to 5 s after a new file system's first `keepers add`, clients are served by logs that have no keepers. If the server's machine then dies with its notes, and the store goes back, the older store is served and a synced file gives `ENOENT`. After a wait of 10 s that store is refused.
In those seconds `volume create --events` also asks for a needless `baton upgrade`, as it does in 0.3.0.

**The cause:** `Node::awaits_first_keepers` admits clients as soon as the superblock has the level, but `level_for_shards` waits for the roster, which is read every 5 s. `KeeperOrders::await_logs` takes a log with no index for done.

**The fix.** The rule is that nobody is told of keepers before the logs answer only through them. A shard that knows the level answers no further change from its objects, so it is enough that the shard knows.

- Admission goes by `level_for_shards`. A server that is about to refuse reads the superblock and then the roster, and a shard takes that level before it takes a link.
- `keepers add` waits for each running log that has no index. It tells that such a log runs by the copy of its end.
- The problem `no keepers`, for which `baton up` waits, ends by the same level.
- The level that a server has seen never falls, although two reads of the superblock can overtake each other.

To wait only in `keepers add` would have left a mount that starts beside it, as one with a unit does. The cost is that a first `keepers add` takes up to 5 s longer.
The tester's case and two in `keepers/first_keepers.py`, one for the command and one for admission, failed before the fix.

## After a repair, a lost revocation cannot be repeated (H4606)

The store goes back past the revocation of one credential and the issue of another. The repair succeeds, but `credential revoke` then fails each time, and no client is admitted. Only `adopt` is left. Revoking again before the repair worked in two runs of two, and both credentials were then refused.

**The cause:** `revoke_lost_credentials` adds the lost serials to revocations that have gone back too. `Vouching::look` counts them only if the whole revoked set has just the stamp that the keepers know. The set is now larger, and nothing takes a revocation back.

## What held

The machine was heavily loaded, so rates were low.

- Nothing was wrong or late in 178 rounds of faults and changes of members that began with five keepers, with 30,000 checked operations.
- After a power cut, four of five keepers served, took a new server, and let the dead one be removed.
- In ten stops beside faults, some server ended with 1 exactly when `adopt` refused the copy.
- A new file system refused mounts, `import` and `clone` until it had keepers.
- The repair worked on a store of 0.3.0. Seven kinds of change in the lost time destroyed no old byte, and all 4,278 events outlasted two repairs.
- A full store of large directories was emptied twice, and gave its room back.

## Leads that nobody has run

- `stop_servers` in `baton down` checks only the shards below the directory's count of servers, so it misses that of a server which was added by hand.
- A credential that is issued on the older store before the repair takes a lost one's serial, and the keepers' count then no longer shows that loss.
- Nobody has tried retractions with a mount whose informants are all in a cut-off rack, or the roll call over a slow network.

`baton mount --wait` was also once seen to end at once while there were no keepers, which looks intended.
