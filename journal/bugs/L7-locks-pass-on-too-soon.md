# L7: a mount changed files after its lock had passed on

## How it showed
A review of commit 61f4243 found it. A mount was evicted at one shard for not flushing. Its truncate was waiting at another, and emptied a file that the lock's next holder had already read.
In the simulator, a holder that was cut off together with its server removed a file after another client had got its lock.

## Cause
A change may be made until its deadline, which counts on every lock lasting a write lease from its last confirmed renewal. Four things ended a lock sooner:

1. An eviction for not flushing freed the locks at once.
2. So did an operator's, at each shard as it was told, whether or not the others ever were. The simulator's checker excused that.
3. A client that had heard of its eviction released its locks at the other shards at once, while its older changes were still on their way.
4. A successor counted leases from when it began to serve, while a deposed owner could go on confirming renewals for a read lease.

## Fix
An evicted hold loses its grant at once, and keeps its locks until its write lease ends or its client releases it. The client does so once its older changes are answered or past their deadlines.
`baton evict` frees the locks in a step of its own, after every shard has logged the order. A successor renews the holds when its grace ends.
[protocol.md](../../docs/protocol.md#expiry) has the rules. The simulator's checker no longer excuses evicted clients.

## Cost
The operators' request changed, so the wire's version rose. `baton evict` takes up to three rounds, not one, and each waits up to 5 s for a shard that does not answer.
The locks of a dead client that was evicted for not flushing, or by a command that failed, last up to a write lease. After a takeover, a dead mount's holds last up to a read lease longer.

## Tests
The case `truncate_after_an_eviction_for_not_flushing`. In `testing/sim/tests/stories/expiry.rs`, `a_writer_that_is_evicted_for_not_flushing_changes_nothing_once_its_lock_has_passed_on`,
`a_renewal_that_a_deposed_owner_has_confirmed_does_not_outlast_the_hold_at_its_successor` and `an_evicted_client_keeps_its_lock_until_its_old_changes_can_no_longer_be_made`.
In the shard's stories, `an_evicted_lock_passes_on_when_its_lease_ends_and_no_sooner`.

## Attack
4,000 fresh seeds of the simulator passed, 500 of them with `--buffer-names`. So did the black box's loads `guard` and `locks` under evictions, expiries and faults of servers (seed 31471: 11,527 operations, 169 moves, 8 faults).

Twenty kinds of change waited at one server or between two, under a `flock`, an `fcntl` lock or that of a description at a third. Their mount was evicted, running or frozen, or their process was killed, with its threads or its children.
None was made after the lock had passed on (`changes_outlast_the_lock_of_a_mount_that_is_evicted`). A mount that was stopped or aborted did make them: [L46](L46-locks-of-a-mount-that-ends.md).

A change that fails while its log is refused could outlast its lock too: [L69](L69-failed-change-after-its-lock.md).
