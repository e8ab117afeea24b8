# A sweep that does not grow with the store

## The problem
The daily sweep listed the store four times, asked RADOS for each object's size, asked a shard about every file, and began again after any error. At 10,000 blocks a second, two billion take 55 hours.

## What leaks
| Source | How much |
|---|---|
| A client dies with blocks uploaded and not committed. A gateway settles those, unless it restarts too | Up to 64 MiB a client, so 270 GiB in a farm's power cut |
| A server dies while it compacts, writes leaves or writes a checkpoint | A few objects |
| An upload lands after its deletion, or a discard fails | Rare |

## Options
1. **Log the sessions that ended uncleanly, and ask only about their blocks.** RADOS cannot list by prefix, so all two billion names are still listed. It needs a new table too.
2. **Log each upload before it is made.** Exact, but a round trip more for every block.
3. **Have the shard delete, unseen, every name that an expired hold could have used.** That is up to 4,096 blocks of 12 names for each hold.
4. **Look for them by name.** Chosen. A key is file, session, token and number; the hold has the first number that was not committed, and a client numbers a file's blocks in order.
   The server reads one byte of the next 32, and goes on while it finds any. It asks `FindGarbage` before it deletes, as the listing does, so the two share one rule, which knows of snapshots.

The fourth is not exact. Its queue is in memory; it misses a block whose first name was lost while a later one was stored; and it misses a second hold on a file that stayed open, if that has committed nothing and the first passed 32 blocks.
So the listing stays, for those and the other rows, with a bound: 30 million keys a day, from a mark that is stored. A store that is smaller is swept whole each day, as before. Two billion objects take 67 days.
A directory store cannot resume a listing, and is always swept whole.

The listing is now one pass, and asks for no sizes. On RADOS a leg is one of 1,024 ranges of hashes, and on S3 50,000 keys. An error costs one leg. A file that is damaged or quarantined is counted and passed over.

## That bound broke a promise (H220)
D77 says that what crashes leave is freed daily. We wanted that at two billion blocks, with nothing new stored or sent.

| Option | |
|---|---|
| Log each leaf, checkpoint and compacted block before it is written | No edit says that. A hold of session 0 could stand for a block, but release 0.2.0 would take it for a client's, and nothing could stand for a leaf |
| Judge everything daily, on more connections | 23,000 cold pages a second, day and night, since RADOS lists in the order of hashes |
| Go by each object's age | RADOS gives it only for a request of its own |
| Keep a digest of each range of names | One new block spoils its whole range |
| **List only names, only after a crash, and judge by the name** | Chosen (`sweep/aftermath.rs`) |

A block's name has its writer, and a token and a number that only rise. So a server remembers how far it has judged each writer's blocks, and forgets that when the writer has gone. A block is then asked about at most four times in its life:
in two sweeps when it is new, and in two after its writer's end. Two, because a listing can miss what is written meanwhile. Leaves, anchors and checkpoints are judged if some shard's term has changed.
With no new term, no expired hold and no restarted gateway, nothing is even listed.

That memory is not stored, so a server that restarts must judge all again. That is why each server has a share: at 24 servers it is 83 million blocks, or 1,000 questions a second for one day.
On RADOS a share is every 24th range of hashes. On S3 it is the keys whose first 12 bytes hash to it, and the listing leaps over the others' long runs. A directory store is one share.

**What still grows with the store** is the listing of names on a day after a crash, and one read of each directory's head on a day after a takeover. The bounded sweep stays, for what no crash has left.
The figures for two billion are arithmetic: we have not run a store with that many objects.
