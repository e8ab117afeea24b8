# Frozen formats, and levels

## The problem
Every release had demanded a reformat. No test pinned a stored type, `Inode`, `Outcome` and `Error` were both stored and sent, and a seal of any version but 12 counted as
damage. Readers that tolerate damage (anchors, ends, deposits, strikes, the guard) would have taken a newer object for an absent one.

## Pinning
| Option | Outcome |
|---|---|
| `serde-reflection` | Not tried. It knows a container by its bare name, and the log has `Result<Outcome, Error>` and `Result<(), Error>`, and two `Entry`s. It makes no golden bytes |
| Golden bytes by hand | About 110 variants, and nothing notices one that is left out |
| **A tracing deserializer, 250 lines** | Chosen. It makes a sample for each variant, and notes the schema on the way. One line for each, so an appended variant only adds lines, and anything else loses one |

The golden bytes were first made from the unchanged types, and compared after the stored forms were put in. Only the ten outcomes of reads went, which no log has ever held.

| Where stored types live | Outcome |
|---|---|
| A copy of everything, converted at the edge | Not built. A checkpoint would copy the whole state, and about 50 types would be written twice |
| **Stored forms for the three that change with the wire** | Chosen. `Inode`'s is a serde `remote` description, so a page's value is not copied, and a new field fails to compile. The shard's own types stay with their logic, and the pinned schema guards them and the small shared ones |

The checked-in store was made by e4e4725c with two shards' logs bound read-only, which leaves a move undelivered and a deposit behind. Wrong guess: that the rename which was under way would be
finished. It had no verdict, so a successor gives it up.

## Where the level is
It is the superblock's seal, so no struct changes, and e4e4725c stops with "it is in store format 13, and this program reads format 12". A shard seals with the highest level that it has been told,
has read or has imported. Logging the level as an edit would have needed a tail in every checkpoint, and bought nothing.

## The race with an older server
An older server that restarts under its name and address writes nothing before it claims a shard. So nothing in the store can say who is running.

| Option | Why not |
|---|---|
| Record each process's release in the roster | e4e4725c comes back without changing the record. So servers that are down must block the upgrade |
| Ask all, then write the superblock | An older server can read the superblock first, and listen only after it was asked |
| Seal the superblock first, and ask afterwards | The same |
| Seal the roster, ask, write the superblock; on refusal unseal the roster | With two upgrades at once, one unseals while the other commits |
| **The same, with a numbered trial in the roster, which one swap ends either way** | Chosen. A server listens before it reads the roster to join, so it is either locked out or asked |

## Newer is not damaged
Rather than mend fourteen readers, the three ways into the store check each answer: the shard's `Io`, the server's `objects` and `Guarded`, and `fsck`. That costs a comparison of two bytes.
Postcard reports an unknown variant as it does a bad id. They are told apart by decoding again, and seeing whether the last thing read was a number or a string of bytes.

## The wire
A range in the greeting would have changed its eight bytes, and e4e4725c could no longer have said what is wrong. Instead the caller names its newest version, and the server answers
with the nearest that it speaks. That settles the same thing. [H206](bugs/H206-another-release.md) has what a mount then does.

## Switching witnesses on
A client that believes there are none skips the question by which a sync covers another mount's early change.

| Option | Outcome |
|---|---|
| Always ask | Not built. Without witnesses, each sync of an unchanged file would cost a round trip, and wait out any outage |
| Close the links that were made without knowing, and wait for a round of surveys | Built first. A mount that was cut off throughout still synced in doubt. It stays for `dirsync`, which is per link |
| **The belief is a lease of 15 s, which surveys renew** | Chosen. A shard waits that out before it answers early |

A server that starts cannot tell from the superblock how long the setting has been on, and one that finds it off cannot tell whether another still answers early. So the first switch leaves the object
`switched`, and leases rest on its absence. The price is one read for each server every 2 s while witnesses are off, and 15 s without early answers after each start of a server in a file system that has been switched.
