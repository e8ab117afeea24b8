# Security: mutual TLS that an operator need not think about

An unreleased film must not be readable from any port on the studio's network. But security that takes
extra steps gets switched off, so the aim was that the secure way is the one with no flags.
`docs/security.md` says what is trusted; this says why.

## Where the authority lives

The usual place is a file that `format` leaves on the operator's machine, with a key for each server
copied out by hand. We put it in the metadata store. A server can already rewrite every directory
there, so it gains nothing by also being able to sign; and it stays true that a server keeps nothing on
its own disk. Revocations are in the same object, and reach servers by a get every two seconds.

The price: with data and metadata in one pool, every client can read the authority. They can rewrite the
metadata then as well, so `format` advises two. We tried the documented `cephx` keys once by hand: the
farm's key wrote and read files, and `baton credential issue` with it was refused by Ceph.

## Keeping a client from acting as another

Session ids are public, and a link in another's name could acknowledge its revocations or release its
locks. We weighed three ways and built the last.

| | Why not, or why |
|---|---|
| Record which credential first used a session | Every shard must agree, across moves and takeovers |
| Put the credential's serial in the id | A farm that shares one credential is not protected, and ids lose random bits |
| The id is the hash of a secret shown on each link | No state at all. Only as strong as 64 bits allow |

## What we had wrong

- **Root squash checked only what a client made.** It could still `chmod u+s` or overwrite a program of
  root's. Shards now look at the target, and a rename takes one more step at the directory it leads to,
  which may be on another shard.
- **A stranger could hold a relay's two sockets for ever.** The far server hung up after five seconds,
  but the relay waited for both sides. It now ends with the far server.
- **A revoked mount would have waited for ever**, as it does through any outage. It is now told apart
  from other refusals, and fails its calls.

## What it costs

We expected the cost to be in encrypting messages, and small. The first nights used 40% more server CPU
with TLS, while plain lookups cost the same. The profile had P-384 at the top: it is the certificate
library's default curve, and in a short night every link is new. CPU for one connection, both ends
together, over 1,000 connections and three runs:

| P-384 (151e479) | P-256 | Ed25519 (chosen) |
|---|---|---|
| 1.53 to 1.55 ms | 0.77 to 0.80 ms | 0.61 to 0.63 ms |

That matters most after a takeover, when 4,000 clients shake hands with the successor at once. We left
session resumption off, since the successor would not have their tickets.

    scripts/bench --tls on|off --mounts 0 night --clients 300 --tasks-per-second 10
    scripts/bench --tls on|off --servers 1 --mounts 0 rate --kind lookup --seconds 4

Runs alternated, on 32 cores that other work kept at a load of 45 to 110. Every answer was right.

| | Plain | TLS |
|---|---|---|
| Lookups per server CPU-second, thousands | 72, 72, 63 | 70, 72, 61 |
| Night with P-384: server CPU, s | 5.6, 7.6, 6.0 | 9.1, 7.7, 8.4 |
| ... p99 wait per task, ms | 181, 104, 145 | 108, 154, 118 |
| Night with Ed25519: server CPU, s | 8.9, 10.1, 9.9, 11.3 | 9.6, 9.5, 11.1, 10.2 |
| ... client CPU, s | 8.2, 10.1, 9.8, 9.5 | 9.4, 12.9, 12.2, 9.9 |
| ... p99 wait per task, ms | 228, 231, 261, 840 | 342, 762, 506, 176 |

So a request costs a server about 2% more, the night's server CPU is now the same within the noise, and
clients use about 15% more. **These runs cannot say what TLS does to the p99**: it varied fourfold between
runs of the same kind. File data is not in these figures, because it does not travel on our connections.
