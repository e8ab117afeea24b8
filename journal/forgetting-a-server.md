# Forgetting a server

## The problem
A retired server stayed in the roster for ever. It showed as down, counted towards the majority, and kept the alert on `baton_server_shards` firing.

## The options
**Remove its shard too.** An empty shard still has its sums of each volume's usage, which never move, and the numbers by which others tell a repeated bundle. The sums would need a handoff that is made exactly once.
Clients' hints, witnesses' tails and the shard's inode numbers would all have to cope with a shard that is gone. This was not built.

**Keep the shard.** Only the server leaves the roster. Its shard stays drained and is fostered, as it was while the server was down, and the next new server takes it. The roster needs no new field:
a drained shard without a server is **vacant**. It costs one idle shard's thread and appends. We chose this.

## What could have gone wrong
A claim names its host, and a host that was not in the roster counted as one that had only just joined. So a claim of a forgotten server would never have been succeeded.
The command waits until another server has the shard, and a server that meets an unknown name now reads the roster again before it takes the shard for abandoned.
