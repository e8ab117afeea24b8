# A review of the changed tests and promises of release 0.4.0

When a test of faults fails, we mend the system. A test that is itself wrong is replaced by one as strict, and somebody who did not write the change checks it. A weaker promise is no fix either.
This is that check. It covers each test, judge, model, script of checks and promise of release 0.3.0 (commit 48cf456b) that was changed or deleted by commit 66d68004. It was made by reading, and nothing was run.

No test of faults was given a longer limit, a lighter load or another seed. None was switched off, and none that passed is now expected to fail. Three tests and judges check less than they did, and several promises are weaker.

## What is weaker

| What | The change | What should be put back |
|---|---|---|
| D7, and the bound of D15 | A silent mount held up a writer for a read lease at most. For a tethered file that is now a write lease, and its pages can outlast the read lease. A client of ill will can do the same to any file that it has open. This mends stale mappings, and so serves B3. But D7 was reworded to fit, and is not marked as restated | The old words of D7, with tethers among the known issues. At the least, mark it as restated |
| B7, a fixed lease | Holds now stop ageing while a server is behind with its callers, those of dead mounts too. Whoever has seen a card can also keep its mount's claims alive. B7 allows no exception. Only the pages on the protocol and on security say this, and only a unit test covers the first | List both as known breaches of B7. Add a case in which a dead mount expires while callers without cards wait |
| N76, and the bound of D15 | A change that is on its way when its credential expires now waits for the renewal, without a bound. So does one that meets too different a release. It used to give `EIO` although it might have been made. The answer is truer, but both promises still stand without this exception | Keep the promises, and list the wait as a known issue |
| D43 | A busy striped directory can show a link count of 1, and the new story accepts that | Nothing: D43 stands, and the README lists the breach. The story is no proof of D43 |
| A flood of strangers | It delayed new connections by a few seconds, unless it filled every place. No bound is given now, and a stranger may stay 35 seconds where it had five. That no mount expires is new, and stronger | A bound on the delay |
| Capacities | A session can lock 65,536 ranges where it could 131,072, and a user has a share of that. A credential has about 20,000 connections without claims where it had 22,000. A mount keeps about 23 GiB of pages of open files | Nothing. They are stated, and each pays for a fix |
| `kill_lock_holders` | It spares holders that are in doubt or of another user, so new tasks may stay unable to write | Nothing. It used to kill bystanders |
| The test of a session that hoards locks | It is refused at the new bound of 65,536 ranges, as exactly as before. But it was the only test that asserted the bound of 131,072 on holds and locks together, which is still promised | Let the hoarder go on with holds until it is refused at 131,072, before the polite client is tried |
| The test of a farm that gains keepers | It no longer shows that an older gateway makes `baton keepers add` refuse and leaves the level alone, since 0.3.0 reads every level. That refusal is still tested for `baton upgrade`, which shares the code, and so is an older server's. The test that goes forward and back now has keepers, so no farm without them goes back | The refusal, with a build that is told to read fewer levels. One run forward and back without keepers |
| The simulator's judge of followers, `has_its_share` | It accepts a removed file's event without a path from any follower. The manual allows that only if the removal came before the first event that was read, and the judge does not check this. Only one story asks for the last name | Accept a missing path only under that condition |

## What is as strict, or stricter

| What | Verdict | Why |
|---|---|---|
| The judge `match_writes`, and the independent check's judge of events | Stricter | A removed or quickly replaced file no longer excuses a missing `write`. The new filter by volume does what the tree did |
| The rest of `has_its_share`, and `replay` | Stricter | An event is due under any of a file's names. One of a removed file fits only if the file has no name |
| The story of a lapse | Stricter | It forbids an `abandon` that was false, and its ending is judged as before |
| The story of a directory that is renamed during a search | As strict | It holds another request back, and must still catch the missing defence |
| The story of a writer that returns after an hour | As strict | It looks for the same failure in its new spelling |
| The test of a lost write's syncs and publications | Stricter | The `open` must fail before any sync has run |
| The case of a dead mount's `flock` and an opener | Stricter | It is no longer expected to fail. A new case is, for what is left |
| The model of keepers | Stricter | It gains five keepers, a restore in a power cut and a rule. With three or four, all must still vouch |
| The tests of upgrades, but for the above | Stricter | They start from 0.3.0, and replace the keepers too |
| The pinned wires, and the test of a touch | As strict | Wires 18 and 19 are no longer spoken, and wire 20 is pinned |
| The unit tests of greetings | As strict | Silent callers have left that table. A new test of the lobby, and the old cases of strangers, cover them |
| The stranger who says nothing | As strict | It no longer takes an answer for a close, and so keeps its connection |
| The failover tests' farm | As strict | What it gains is idle in the old tests |
| The mirror's tests | As strict | The newer head has the next unused version. Two assertions lose their passed-over snapshots, and a new one demands that those are copied |
| The tests of old stores | Stricter | Their mirrors must also go on |
| The test of addresses | As strict | Spaces around an address are now allowed, and three other bad forms take the place of two |
| The case of three lost disks | As strict | It consents to an unclean copy, and a new case demands the refusal without that |
| The test of the package | As strict | Only the place of the settings, and a password, are new |
| Each `--without-keepers` and `--trial` in cases, checks and scripts | As strict | They ask for what these had by default |
| Moved helpers, new fields, the lists of layers, and a delay in the bucket that is zero unless set | As strict | No assertion changes |
| The promises on lost shared locks, databases, stopped mounts, large mappings and the events of removed files | Stricter | Each covers more than it did |
| Who holds a lost `flock` | As strict | Every holder is still to be stopped, and fewer bystanders are. The README lists those that are missed |
| Waiters for a lock after a takeover | As strict | They wait half a read lease, and keep their order |
| A gateway's bound on the connections of a credential | As strict | Its own figure has gone, and a credential's share of the seats remains |
| The other new lines among the limits | Not weaker | They state what was not promised before. The one on long appends has lost an exception |
| The case of a drained server that stands in, which is new in this release | As strict | It is expected to fail sometimes, and no longer always, since the servers race. It now drains three servers of four, and the bug is listed |

## What came of it

- D7, B7 and N76 keep their words in [the list of promises](../testing/promises.md). Their breaches, and the flood's missing bound, are the known issues P4691 to P4694. None has a test yet.
- The hoarder of locks goes on with holds until it is refused at 131,072.
- The farm that goes forward and back and raises its level is without keepers again, as it was. With them it could not pass, since the level of tests has none. A new test takes a farm with keepers forward and back.
- Two things are not put back: the refusal of `baton keepers add` beside a gateway that reads fewer levels, and the condition in `has_its_share`.
