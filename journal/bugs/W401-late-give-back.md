# W401. A late `GiveBack` left a cache stale without end

## How it showed
An independent test of the core found it. A mount's packets to one server were lost for a second, in which a directory moved away and back. From then on plain `read` and `readdir` missed synced bytes and names.

## Cause
`GiveBack` names no grant. It relies on the order of its link: any later grant answers a later request. But the other shard granted the listing anew, and the move back brought that grant in beside the link. The late message struck it, so nothing revoked it.

## Fix
A table remembers who came with a move, and takes no `GiveBack` from those. The message could instead have named the last adoption that the client has seen, but that would not have protected clients of the earlier release.

It costs a writer one needless revocation for each unused guess that has moved.

## Other late messages
These were only read.

| Message | Why it strikes nothing newer |
|---|---|
| `Revoked` | A shard never uses a number twice, and an imported revocation gets a new one |
| `FlushDone`, `Keeping`, `CaughtUp`, `Warned` | A nonce covers only the requests that had arrived at that shard before it was sent |
| `Release`, and every other change | It has a sequence number, whose record moves too |
| `Watching`, `Flushing` | They only make others wait |
| `Answered`, `Deadline`, `Ack`, `Goodbye` | They only rise, belong to one link, or are final |
| `LeaveLockQueue`, `Forgo` | They **can** strike a newer place in a queue. A place decides nothing, and its waiter asks again, so that costs only its turn |

## Tests
The case `late_give_back_leaves_a_cache_stale_for_ever`.
