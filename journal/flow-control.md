# Flow control

## The problem
A link allowed 128 requests, of any size, and each kept its slot for as long as it waited. Two failures came of that, both with real mounts.

- 120 appends of 1 MB at once, on a busy machine with no fault, stalled a mount for 25 s and cost it its locks. The connection closed
  itself at a backlog of 16 MiB, and the new link was sent all 120 MB again. The resend timer added copies behind the originals.
- 100 writes that waited for a dead mount's write lease filled the link, so an unrelated write waited 20 s with them.

Reading the code found the same faults in three more places. A shard could make 128 replies of a megabyte for one link, and it stopped
reading a link, renewals included, at a backlog of 256 KiB. The queue between two shards held 4,096 messages of any size, and a bundle
was queued again on every timeout, ahead of transactions. A request's lists had no bound but the length of the message.

## Bytes
| Option | Verdict |
|---|---|
| Raise the limit on the backlog | It moves the failure, and a renewal still waits behind all the data |
| A second connection for lease traffic | A renewal must not overtake a revocation, and 4,000 clients would need twice the sockets |
| The driver tells the core when a socket is full | One step of the core can make all 128 replies, and the simulator would not exercise it |
| **A window of bytes in each direction, kept by the cores** | Chosen |

The first three were weighed on paper only. The rules are in `protocol/src/flow.rs`. Only messages above 8 KiB count, so ordinary traffic
has no new message. The shard asks for an acknowledgement after each 256 KiB of large replies, so only the shard has to weigh them.
A large request is sent once on each link: a link loses nothing, and the shard now says so when it drops a request.

Between shards, messages may already overtake each other. So there the large ones do get their own connection.

## Requests that wait for other clients
| Option | Verdict |
|---|---|
| More slots | Any number can be filled, and the shard's memory grows with it |
| Refuse every such request, and let the client poll | A read that starts again needs a new flush from the writer, and may never finish. Every short wait would cost a timer |
| **Park them outside the window while there is room, and forget the rest** | Chosen |

Nothing changes until half of the window is taken. After that, a request that waits for another client leaves the window with
`ToClient::Parked`. The shard keeps 256 of them and 4 MiB. The client sends a forgotten one again, after 31 ms at first and 1 s at most, behind
the requests that have not had a turn. It keeps its number, so it is one of the watermark's stragglers and holds no completion record back.
A request whose transaction has begun is never forgotten, which is what bounds a session's transactions.

In the simulator 5,000 writes wait for a dead client. The shard keeps fewer than 500 requests, no unrelated sync of the same client takes
400 ms, and all 5,000 end within the documented bound (`cargo test -p baton-sim --test stories fairness`).

The kernel has a window too, `max_background`. It was 256, and is 8,192.
