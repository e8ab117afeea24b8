# Gateways, and blocks that cannot be forged

## The problem
Every render node held the keys to the data store. With them, one node replaced a block of a program that root owned, gave it a good checksum, and
another machine ran it. The same node deleted every block after its credential had been revoked. RADOS has no right to create an object without the right
to overwrite it, so no choice of keys mends this. Two things had to change: readers must be able to tell a forged block, and clients must hold no keys.

## A hash that a tile can be checked against
A texture is read in tiles of 16 KiB, from blocks of 4 MiB. One hash of the whole block would have every tile cost the whole block.

| Option | Metadata for a full block | A cold tile costs |
|---|---|---|
| One hash, and whole blocks | 32 bytes | 4 MiB |
| A hash of each 64 KiB stripe, in the extent | 2 KiB, in every layout and log record | One read |
| A root in the extent, and the stripes' hashes at the start of the object | 32 bytes | Two reads |
| **A root in the extent, and each stripe followed by its own path to the root** | 32 bytes | One read, 192 bytes longer |

These follow from the formats, so we built only the last. It stores the upper levels of the tree many times over, which makes a full block 0.3% larger.
A stripe is a subtree of BLAKE3's own tree, so the root is the plain hash of the payload, and a test compares the two for 42 lengths. The client's memory
cache is keyed by the hash as well as the name. Otherwise bytes that had been checked for one extent could be used for an extent that expects others.

A gateway checks no hash, and knows nothing of what is inside a block. That leaves room for blocks that clients encrypt. It also means that a gateway can cache
a bad copy, which would outlive the store's repair. So a client whose check fails reads once more, past the cache.

## A failed gateway, or a slow store?
A dead gateway must cost at most 100 ms. But a store under a launch wave often takes longer than that, and sending everything twice is then the worst
thing to do. The usual cure, a second request when a timer runs out, cannot tell the two apart. We built it for comparison (commit `1ccbfd5`).

What we kept never looks at how late an answer is. While a client waits, its gateway sends a heartbeat every 20 ms, but only for as long as the gateway's
store answers anything. After 40 ms of silence the client probes another gateway, which answers once its own store has. The request is hedged only if the first
stays silent for 80 ms, and for three times as long as that probe took. Hedges are also limited to a tenth of all requests, after a first 128.

The table has the requests that reached the store twice, of 2,000, in the worst of ten seeds: `cargo test -p baton-sim --test stories gateways:: -- --nocapture`.

| The store, for every gateway alike | A timer of 80 ms | Heartbeats and probes |
|---|---|---|
| Takes 300 to 600 ms for blocks, and is quick for tiny reads | 2,000 | 0 |
| Takes that long for everything | 2,000 | 0 |
| Takes 10 s | 2,000 | 0 |
| Takes anything from 1 ms to 2 s | 954 | 281 |

The last row is a weakness. In an erratic store one probe is often quick by luck, so the limit on hedges is what we rely on there.

In the simulator, a frozen or late gateway cost no request more than 86 ms, and a killed one 9 ms. On a real mount, with one of three gateways stopped by
`SIGSTOP`, one of thirty cold tile reads took 82 ms and the others 1 or 2, since later requests avoid a gateway that has been passed over.

Heartbeats come from the gateway unasked, because a client's ping would wait behind its own uploads. An answer from the cache is marked if the store is silent,
because otherwise a gateway that had lost the store would look well for as long as it had hits.

The store itself and the servers are routes in the same list. That replaced the separate detour for a client that is cut off from the store. Our first version
avoided any route whose probe had timed out. After an outage of the whole store, clients with keys would then have sent their blocks by the servers for a while.

### A gateway with too little bandwidth
It answers probes and sends heartbeats, so it was never passed over. These options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Hedge a request that is late | That is the timer again, which doubles a busy store's work |
| Have the gateway fall silent while a body crawls | A client on a thin link of its own would blame every gateway |
| Time the client's writes to its socket | The socket takes megabytes at once, and hides the link |
| **Time bodies on the wire where they arrive, and compare gateways** | |

A body is sent when all of it is at hand, so its time on the wire says nothing of the store. A link is thin if 60 ms have not carried a block and another gateway's is eight times as fast.
No single pause counts for more than 20 ms, since a process that is not scheduled would look the same. A probe cannot show that a link is still thin, so the gateway is tried again after 1 s, and then twice as long each time, up to 16 s.
Blocks do not move to the servers for this reason, because a farm that saturates its gateways would then crowd out the leases.

In the simulator, with one of four gateways at 1 to 49 MB/s, no request of 1,000 took more than 87 ms, and at most 11 were hedged. A client's own thin link before a slow store caused none, after a first try of another gateway.
Our first version let each gateway that had not been measured yet stand in for the last, and a new client on a thin link went round all of them.

## Who deletes?
A writer on a full store deletes the blocks of a flush that failed, or it would fill whatever is freed with its own garbage. But a gateway that deleted on a client's
word would let that client destroy what it had published earlier. And a modified client can upload blocks that it never commits, which no listing shows.

One mechanism deals with both. A gateway counts each upload against its session and its credential, and a few seconds later asks a server about it. The server asks the file's
shard. A block that an extent uses is settled. A block that can no longer be committed, or that its own session has given up and no extent uses, is deleted by the server. The rest
stay counted, and uploads stop at a limit. So a gateway's keys need no right to delete, and on S3 they have none.

A block that is unused may also have been committed, overwritten and collected already. So the server looks whether it is still in the store, or a program that rewrites
one file would reach the limit honestly.

We considered a ticket from the shard for each upload. That would be exact, but would put a round trip on the path of every `fsync`. Asking afterwards is off that path, and costs
one request for each file that has blocks. Snapshots will have to count as a use in that question.

## What it costs
We ran `scripts/bench --on dir --mounts 0 --tls on --gateways N night --clients 40 --seconds 15` in turn with 0 and 2 gateways, on a debug build. The machine's load was about
200 on 32 cores, so only the counts can be trusted.

| | Direct | Two gateways |
|---|---|---|
| Read from the store for each task | 6.45 MB | 0.35 MB (0.45 once) |
| Writes to the store for each task, logs included | 20 | 20 |
| Requests to servers | 7,600 to 7,900 | 8,200 to 8,400 |
| A task's wait for textures, p50 | 9 to 10 ms | 19 to 21 ms |

The store here is a directory in the page cache, which no hop over TLS can match. Gateways are meant to win where the store is the limit, and these runs do not show whether they do.
We guessed that the textures were slow because the benchmark's clients shared one link to each gateway. Giving each its own links, as mounts have, changed nothing.

We later ran `scripts/bench --on rados --tls on --gateways N night --tasks-per-second 15 --seconds 15` in turn, through four mounts, with a release build of 2be49d7 on a quiet machine.
Each run had 375 tasks and no wrong answer. The ranges overlap, so a warm night on one machine shows no cost of gateways.

| A task's wait, ms, in three runs | Direct | Two gateways |
|---|---|---|
| p50 | 55, 59, 56 | 60, 51, 53 |
| p99 | 76, 82, 99 | 87, 67, 76 |

## Left open
A request names its file, so a gateway can later check a credential against a part of the tree. Reads need no session, so a client could serve its neighbours by the same
protocol, as one more tier of routes. Neither is built. [limits.md](../docs/limits.md#gateways) and [security.md](../docs/security.md#file-data) list what gateways do not prevent.
