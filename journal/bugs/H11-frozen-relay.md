# H11. A frozen relay cut two healthy servers apart

## How it showed
After a short cut between two servers, their shards talked through a third for good. When that froze, a rename between the two hung, and with it the file's `fsync`.

## Cause
Only clients' links were watched for silence. A link between shards has no answers, and the frozen relay's kernel went on acknowledging.

## Fix
A relayed link between shards is tested every 300 ms. It is given up as soon as the direct way works again, or when its relay fails and another does not (`io/net/src/dialer/ways.rs`).

## Cost
An echo or two every 300 ms for each shard that a server reaches through a relay.

## Tests
`a_link_between_shards_leaves_its_relay_once_the_direct_way_works` in `io/net/tests/dialling.rs`, and the case `frozen_relay_between_servers`.
