# Review of the last changes to the product and its tests

A test may be replaced only by one that is as strict, and somebody else must check that. This is an independent review, by a model that wrote none of these changes. It compares `78ff799d` with the tree at its last change.
Nothing was compiled for it, and nearly all was judged by reading the differences. [What was run](#what-was-run) is at the end.

The verdicts are **as strict**, **looser by decision**, where the test follows a rule that the product has on purpose, and **too loose**.

## The product

| Change | Verdict |
|---|---|
| A lapsed grant is logged as one of no bytes (W1942) | **It changed the meaning of level 18, and that could hide a loss** (L2190). See below |
| An invalid mark is taken for a lapse (L2190) | **It can make a mapping hang beside a server of 0.2.1 below level 14.** See below |
| Late runs get spare names (H1860) | No find. The stored form is the same. Replay, trimming, the sweep, `fsck` and `adopt` all go by the runs that the index names, and parse any nonce. A beaten put that is answered during a takeover is ignored by its tag |
| The index follows an upgrade (L2060) | No find. The level only rises, and comes from where the pages take theirs |
| A later piece of an append is known by its thread's count of writes (L2140) | No find. A count that cannot be read fails the piece. No test shows that path |
| A stale directory takes in no attributes while its timeout may run (W483) | No find. Its one timer ends in a longer wait, and never in a success |
| One silence is waited out once (H2101) | No find. The watcher's lease must have ended as well |
| A replacement's pauses (H2100) | No find. The last pause still passes the bound on a call, which is listed as H2102 and has no test |
| A mount that renames across shards stays a watcher (W2120) | No find. It only adds a wait |
| A reader of events searches renamed directories again (W2061), `status` gives no level in silence (W2180), and a remount tells nobody of a loss (W2174) | No find |
| The checks at a server's start | Their order is the same, line for line |
| The new assertions of shards, logs, clients and mounts | Each compares two values that its own process keeps. We found no way for a peer, the store or the kernel to trip one |
| `baton witnesses` is gone | The changelog of `856aff51` tells operators to run `baton witnesses off`, which succeeded until now. A script that still does so fails |

### A lapsed grant on an earlier server
A store with such a grant opens in `78ff799d`, whose `fsck --deep` and `gc` find it sound. But a server of that build which inherits the hold refuses a mark as invalid, where it should say that the grant has lapsed.
The mount took that to mean that the cluster has no marks. For a write lease it then lent the pages of all its files with no mark.

We froze a mount until its grant had lapsed, and replaced the server. The mount woke, stored into mappings of that file and of another, and was killed. Neither store had been synced, and both were lost.

| The server that let the grant lapse | Its successor | What `baton losses` said |
|---|---|---|
| `6efd547d` | `78ff799d` | That no write is lost, in three runs of three |
| `6efd547d` | `6efd547d` | That both files are in doubt, in two runs of two |
| `78ff799d` | `78ff799d` | The same, in two runs of two |

Release 0.2.1 cannot be that successor, since grants lapse only from level 16.

[The fix](events.md#beside-a-server-that-does-not-know-a-lapsed-grant-l2190) takes that refusal for a lapse if the mark is of pages alone. But a server of 0.2.1 is sent an `Op::Show` in the place of such a mark, and below level 14 it calls each of those invalid.
The mount would then ask for its grant and mark again without end, until that server is replaced. Nothing is lost. This was found by reading, and was not staged.

## Too loose

| Test or judge | Why | State |
|---|---|---|
| The rounds of combined faults on a directory store | All three were given stripes, so none kept its former load | Mended: one has none |
| A renewal beside floods | Its second is now of the server's processor time, so a server that sleeps for a second passes | Open |

## Looser by decision

| Test or judge | The decision | Remark |
|---|---|---|
| The black box excuses `EIO` of a change while an exclusive lock has died with its mount | A lost exclusive lock stops everybody's changes on that machine | It ends at the holder's close or an acknowledgement. Reads, syncs, other errors and other mounts are not excused |
| It excuses the `O_RDWR` open of a process that has lost a lock on another mount | The same rule | Only that call, and only `EIO` |
| It excuses a link of a file that may be incomplete | A link vouches for its file | The link must now also fail if the file is surely incomplete |
| `baton-check` lets a call wait for a revoked mount until its write lease ends | A revoked mount keeps its holds that long | It is stricter than before during a long revocation |
| It lets a read by `copy_file_range` wait for a store that has begun to refuse | Such a read writes a copy | Only if it began before a server could know |
| It accepts `EOPNOTSUPP` from io_uring through a plain descriptor beside constant stores | The manual said so already | It holds for every file of that process while the one trial runs |
| It ages the directory store's drafts before it counts unused blocks | `gc` keeps a dead writer's draft for ten minutes | Its author's list left this out. A living writer that left drafts behind would pass too |
| The cases of W301, L470 and U14 pass, by what the manual says | They are no bugs | W301's buffer holds only zeros, so its case cannot tell that buffer from a hole |
| The test of large neighbours after a crowd first earns credit | A crowd now takes a client's credit for guesses | A new test has the exact count without that credit |
| The test of `baton witnesses` has left | So has the command | See above |

## As strict, or stricter

| Test or judge | Remark |
|---|---|
| The split of the black box | Of its 706 comparisons, all but 35 are the same apart from their objects' names. Those were renamed, negated or turned into tables, and we saw no rule change |
| Its record of syncs that were hidden in other calls | Each now has the tighter bound of a sync |
| Its concession of W1302 | It needs an abort now, which mends a find of [an earlier review](review-of-tests-at-level-18.md) |
| The faster search for calls in `baton-check`'s judge | It selects the same calls |
| Its replacements and copied frames | They are added, and a replacement excuses nothing. The short run keeps its old load. A seed of the long rounds now gives another run |
| The simulator's judge of events, its audit of levels, and its encoding of every message | Each is stricter |
| Its stalled importer | It is held against a run with no stall |
| Its stories of W1942 and of catch-ups | The first must now pass and compares whole lists. The second must fail without its code |
| The case of W483 | It looks at the cause, and not for a symptom that showed once in 15,000 turns. It failed three times of three on a build without the fix |
| The ledger's tests of timeouts | They expect half the timeout, and that a new mode is ignored too |
| The cases that now always fail | They notice a fix. Those that try several times need the symptom once |
| H92's cases | The two old ones are the same, and two more have the bound of 2 s |
| The tests of metrics, of old stores and of the server's layers | The first two check more. The last orders components where it ordered files, and still allows no circle inside one |

## The reports' black box
The reports came with a check of their own, whose judge had two gaps, and with five conditions for a replacement that is as strict. That replacement is kept outside this repository.

| Condition | Verdict |
|---|---|
| No excuse for a file whose writes a successful `O_SYNC` write, locked section, publishing rename or `syncfs` has covered | Met |
| Only writes of data since the last acknowledgement count | Met |
| Only a section's `fsync` is excused, and not its write or unlock | Met for the write and the unlock. Its read is excused too, as below |
| An error for a file that the audit finds whole is condemned | Met for growing files, logs and slots, which are all that the audit can tell |
| Each has a planted history | Met. It judges all 75 rightly, and the 25 old ones are unchanged |

| Further change | Verdict |
|---|---|
| Reads of a file that may be incomplete may fail | Looser by decision: they now must. It holds for that mount, that file and that error, until an operator's visit. A new rule condemns a read that succeeds |
| An acknowledgement counts for another mount that it names | Looser by decision: the records are the cluster's. It holds only while that mount has expired |
| Losses are acknowledged before the audit | Looser by decision, since the last kill loses buffered writes. What that command lists is not judged, so the audit cannot find a record of a file that is whole |
| A mapping that an append overtakes | As strict. An earlier review accepted this rule |

Under the full load nearly every death leaves some file that may be incomplete, so a needless error of `syncfs` in the few seconds before the visit would seldom be noticed.

## Tests that may be unsteady or blind

| Test | Why |
|---|---|
| The cases that now always fail | Their author ran them only on a busy machine, and one that passes on a quiet one fails the suite |
| K40's case with a frozen mount | It has one try. A stall between its write and the server's freeze lets the write be stored, and the case pass |
| H92's two new cases | Their clock takes off the waits of all threads. So they see little on a busy machine, and on a quiet one they are bound by the wall's clock |
| H2100's case | It passes if a line of the log is absent, and so also if that line is reworded or no pause fails. A machine that needs over 23 s to come to rest fails it |
| The case of W2174 | It gives a wrong unmount two seconds to show, so a slow machine can pass it without the fix |

## What was run
On a busy machine, with a build of `6efd547d`: the experiment above, and three times each the cases of L2140, U14, K40, P1962 and W483, and the new one of W301. All ended as they should on that build.
That build lacks the fixes of W483, H1860, H2100, H2101, W2120 and all later ones, L2190's among them, so those were only read. Of the reports' black box, only the planted histories were run. The moves of code in the client and the mount were not read line by line.

## Since this review
The hang beside a server of 0.2.1 is mended in `7e5fc2d4`, with a story that fails without that. [The state at the end](state-at-the-end.md) has the three tests that changed later.
