# H50. A server that lost every large packet kept its shard

## How it showed
With jumbo frames everywhere but to or from one server of three, a listing and a change in its directory had not returned after 25 s.

## Cause
The fix of [H10](H10-large-packets.md) looks for a relay, and here every relay loses the same packets. Heartbeats and handshakes are small, so the server looked well to all.

## Fix
Each check of a new connection ([H9](H9-server-that-cannot-work.md)) is followed by an echo of 10,000 bytes. A server that greets and then does not echo counts as one that takes no new connections:
after three such checks the others stop talking to it, and take its shard (`nodes/server/src/gossip.rs`).

## Cost
A second short connection for each check. A cable between two servers that loses large packets now counts as broken. The takeover comes after about five seconds, which is outside the bound for one fault.
Two servers alone cannot tell whose fault it is, and do not check.

## Tests
The cases `large_packets_lost_from_one_server_to_all` and `large_packets_lost_from_all_to_one_server`.
