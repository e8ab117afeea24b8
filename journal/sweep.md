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
