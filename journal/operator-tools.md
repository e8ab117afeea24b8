# Checking a file system that will not hold still, and fuzzing behind the checksum

## fsck runs online, through the servers

A classic fsck reads the disk while nothing else does. Ours could have done the same with the store: replay every log over the
pages, and check the result. We did not build that. A studio will not stop its farm for the hours that two billion files take, and
a second replay would check a state that no client sees. So `baton fsck` walks the tree with the servers' own uncached requests.

That leaves two things that no walk can show, and each gets a step of its own:

- **An inode that no name leads to.** fsck lists the stored pages, and asks the owner about each inode that the walk did not meet.
  Pages lag behind the log by about ten seconds, so a younger one is missed. If it is a directory, fsck walks that too: at first it
  did not, so that a directory that was lost, or renamed across the walk, made everything inside it look nameless.
- **Two owners, or none.** A client just follows redirects to one of them. fsck asks every shard about every subtree.

The price is that change looks like damage: a file renamed across the walk is met twice or not at all. So anything that looks wrong
is looked for in two more passes, and reported only if it was the same each time and its ctime did not move. The test runs fsck ten
times against a loop of directory renames, links and moves, and allows no finding; others plant ten kinds of damage, half of them by
forging records under a good seal, and demand exactly those.

It checked 321,752 files in 10.2 s with 34 MB, on a machine at a load of 90. It keeps a record for every file, which is its limit:
see [operations.md](../docs/recovery.md#fsck).

## The fuzzers go through the shard, not just the decoders

Our decoders are generated by serde, and stored objects have a checksum that turns away nearly every random input. Fuzzing only
those would have proved little, and indeed found nothing. So three of the four targets put real shards behind them. `requests`
replays part of a scripted life, sends anything at all, and then demands that another client is still answered, before and after a
takeover. `log` and `page` mutate one real object and seal it again, as a buggy server would have.

The first 6,000 seeded mutations of each found:

- **One client could block names for everyone, for good** (17 inputs). It raised its watermark past a rename that was still being
  agreed between two shards. The participant took the order to prepare for a stray copy and answered "finished", the coordinator
  went on waiting for a vote, and the intents already logged hid their names through every takeover. Our own client never does
  this. A participant now votes no, and finishes any intent that it holds whatever the watermark says.
- **Absurd numbers under a good seal** (60 inputs): counters that overflowed, byte totals that did not add up, and objects on which
  a shard went round in circles. Any of these would have taken down each server in turn as it took the shard over. They are now
  reported as damage, like a bad checksum. We first made wrong byte totals damage too, then saw that this would turn a harmless
  slip in accounting into an outage; they are now counted again on loading, and not stored.

After the fixes, libFuzzer found nothing in a minute on three cores for each target: 859,000 inputs for `requests`, 677,000 for
`log` and 198,000 for `page`. Nor in five more minutes on one core for the first two: 1,644,000 and 649,000.
It did break `wire`, where we had asserted that no input has a valid checksum: it reads the expected
value out of the comparison. The assertion was wrong, and is gone. The checksums are against accidents, not forgers.
