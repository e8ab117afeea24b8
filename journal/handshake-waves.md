# A wave of TLS handshakes must not feed itself

## The problem
`bench fanout --clients 10000` with TLS, on four cores, had still not connected its clients after 17 s, and a write waited 9 to 12 s. We looked for a cause in the revocation, wrongly.
The servers' time went into handshakes and into `connect` for relays. A caller gives a greeting up after a second. Once the queue is longer than that, all work is for callers that have gone.

## What we did
- **A server skips the handshake of a caller that has hung up.** This is the part that helps a farm of separate machines. By itself it did not end the collapse here, where the clients' own halves share the cores: 198,000 of 450,000 reads were made.
- **A process greets one server for 64 sessions at once** (`dialer/turns.rs`). With both, 332,000 reads were made, and 20,000 links were up in about 7 s, at 3,000 a second. A mount has one session, so this matters only to programs on the library, such as the benchmarks.

Resumption was not tried. After a takeover the callers go to a server that has given them no ticket.

## What is left
Once connected, 10,000 readers take two of the four cores at rest, and a write waits 3 to 6 s, with the clients using three quarters of the processors. That needs a larger machine to judge.

## Benchmarks that dial early
A mount dials every server at its start. The benchmarks' library clients dial when they first need to, so a wave on a server that few have used brings up to 2,000 handshakes into its tasks' waits. In a profile of a cold wave they took 29% of the servers' time, as much as all shards.
`bench --dial-early` has those clients dial as mounts do. It is off so that runs compare with older ones. Use it to stand for a farm of mounts.
