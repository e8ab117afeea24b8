# H4343: a new server that joined an older store spoiled the newest

An independent test of keepers left it as a lead, from reading. A server with a new name was started while the store was an older image. Its shard had no log that a keeper could object to, so it served, and the keepers noted it. With the newest store back, `keepers remove` was refused, and so was the next new shard.

**The cause:** the keepers vouch for each log by itself, and nothing asked about the others before a log was added.

**The rule:** nothing is added to a store that the keepers know to be an older one.

**The fix:** before a new name is put on the roster, by a server or by `baton up`, most keepers are asked for their notes of every log (`identity/newcomers.rs`). If an index is behind, the server does not join, and says why.

**The cost:** a new server joins only while most keepers answer. Its shard could not have started without them anyway.

The last two cases in `keepers/drills.py` failed before the fix.
