# H50. A server that lost every large packet kept its shard

## How it showed
With jumbo frames everywhere but to or from one server of three, a listing and a change in its directory had not returned after 25 s.

## Cause
The fix of [H10](H10-large-packets.md) looks for a relay, and here every relay loses the same packets. Heartbeats and handshakes are small, so the server looked well to all.

## Fix
Each check of a new connection ([H9](H9-server-that-cannot-work.md)) is followed by an echo of 10,000 bytes. A server that answers a later greeting before the echo counts as one that takes no new connections:
after four such checks the others stop talking to it, and take its shard (`nodes/server/src/gossip.rs`).

## Cost
A second short connection for each check. A cable between two servers that loses large packets now counts as broken. A write waits about 3.5 s for the takeover.
Two servers alone cannot tell whose fault it is, and [keep to small packets](H54-no-relay-helps.md) instead.

## Tests
The cases `large_packets_lost_from_one_server_to_all` and `large_packets_lost_from_all_to_one_server`.

## Attack
Five servers with TLS shared four cores with 48 spinning processes for 40 s. None lost touch with another. The echo is still no longer judged by a timer, but by whether a greeting overtakes it.
