# L60: a healthy writer expired at a shard that it had never heard of

## How it showed
The simulator found it. In the simulator's seed 130021195 with `--slow-store`, a client lost its buffered creates although no fault had touched it. Its directory had moved, and the exporter's shard was then away for a write lease.
Writes and locks were lost in the same way, and a file that was open and had been removed was freed under its reader. That breaks D17.

## Cause
Only the exporter can send a client to the importer. If it dies first, the client goes on renewing there, and the importer counted that time against the hold.
Readers had long been made to wait for such a writer, but nothing kept its hold.

## Fix
- A hold notes that it has moved, until a request names it. Its holder may be waiting at any shard that the file has passed through. So such a hold does not expire while any other shard has not been heard to serve,
  nor for two read leases after that. An eviction still ends it.
- Removed files do not age meanwhile. A shard that says that its log is refused does not count for this, since it may be waiting for the room that they take, and the calls that need it fail.

## Cost
The store's format and the wire change. A dead client's hold that has moved lasts until every shard serves again, or until an operator evicts it. No removed file is freed while a shard is away.
`a_dead_writer_whose_file_has_moved_keeps_nobody_waiting_while_its_old_shard_is_away` shows the first, and is expected to fail. The importer cannot tell that writer from one that waits at the exporter.

## Tests
The last three of the simulator's `takeovers.rs`, and that seed. In the first, the file also moves on, to a shard that is then taken over.

## Attack
Seed 132070538 with `--strained` lost a lock that had not moved. A redirect about the root had replaced the client's only hint, so its renewals went to a shard whose log had stalled, and which therefore sent nobody on.
A client's map can be wrong in that way for any hold.

We first let no hold expire anywhere once some shard had been away for half a write lease. That kept a dead client's files and locks for the whole of any such outage, or of a cut between two servers, and did not help if the shard kept failing. It was not kept.

Now a client whose hold has gone unconfirmed for half a write lease gets in touch with every shard that it has used. A shard that hears from the holder of such a hold says `Owns`, which mends the map.
It costs a message, and a renewal of the read lease with each of those shards for as long as the outage lasts.
The test is `a_writer_keeps_its_writes_if_a_wrong_hint_sends_its_renewals_to_a_shard_that_is_away`, in the simulator's `takeovers.rs`.
Four real mounts with 1,200 open files waited out an outage of the store. No process took more than a twentieth of a processor, and every `fsync` succeeded afterwards.

## The exact conditions in release 0.2.0
- A hold that has moved, and that its client has not named since, does not end while any shard is away. So writers wait that long for a dead client's file, unless an operator evicts it (L60). Nor are removed files freed meanwhile.

## Clients that seek their holds
The wait came from a client that could be sent on only by the exporter. It already got in touch with every shard that it had used. From wire 20 it links to every shard that there is, once a hold has gone unconfirmed for half a write lease, and the owner answers with `Owns`.
So the holds of such a **seeker** need no excuse after a move, and end on time.

The importer has usually never heard of the holder, so the exporter names the seekers in a message beside the bundle. If that is lost, or the importer is taken over, the holds are excused as before.
A logged flag would have covered those cases too, but they take a third fault, and it would have changed every stored hold.

It costs a link to each shard for each client with an overdue hold, while the outage lasts. A mount has those from its start.
The story that was expected to fail now passes, also if the writer dies before the move. The story of the live writer runs with clients of both wires.
`nor_does_one_of_an_older_release` is the old story with a client of wire 19, and is expected to fail.
