# H54. Calls hung on a way that no relay was tried for, or that no relay could replace

## How it showed
A tester of the servers found it. With large packets lost between the only two servers, a directory was exported and never imported. A mount to which all large packets were lost could not list a directory.
And a mount whose connections to one server were reset once they had opened never reached that server's shard.

## Cause
The only remedy for lost packets was a relay ([H10](H10-large-packets.md)). And a way was tested only after a timeout, and passed the test by failing at once.

## Fix
Any greeting that fails has its way tested, and only an answer passes the test. If no relay does better, the echo is tried on a connection whose segments have at most 536 bytes.
If that is answered twice, and an ordinary one between the two is not, new connections to that server keep to such segments until an ordinary echo gets through (`io/net/src/dialer/ways.rs`).

## Cost
Such connections take more processor time, and stay as they are until they end. It takes about three seconds to find the remedy.
A filter that judges by what the sender hands to a virtual network card, which may be many segments at once, is not always got round.

## Tests
The cases `large_packets_lost_between_the_only_two_servers` and `large_packets_lost_on_every_way_to_a_mount`, and `a_way_that_opens_and_then_hangs_up_is_given_up_for_a_relay` in `io/net/tests/dialling.rs`.
`merged_packets_lost_between_the_only_two_servers` has such a filter, and is expected to fail.

## Attack
Nine cuts of a mount, six of the whole network, and the loss of 15% of a mount's packets for 20 s never led to small segments. The end of a cut sometimes leads to a needless relay, as often as before.
The test in `dialling.rs` fails if only a timeout has a way tested.
