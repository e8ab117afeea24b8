# H120. A lookup failed though it needed no refused change

## How it showed
The simulator found it, in seed 11090566 and in 11023345 of `--strained`, on 7438fdea. While the store refused a shard's log, a lookup failed with the store's error. The checker knew of no refused change that it needed. Seed 11164700 of `--slow-store` got the same verdict.

## Cause
Two of the seeds were [H67](H67-takeover-of-a-refused-log.md). In the third, the read had been answered before the refusal was known, from a state with an edit that was not stored. Its reply waited for the log, and was dropped with all others that did.
The client asks again, but only once, and a slow store makes the shard forget a refusal and learn of it anew. Our first test lacked that second time, and passed without the fix.

## Fix
When a refusal becomes known, the clients of such reads are told to send them again, and the stored state answers. That is done only once in a refusal, since a reply that must wait for the store even then would go round for ever.

## Test
`a_read_whose_reply_waits_for_the_log_when_that_is_refused_is_answered_from_the_stored_state`, in the simulator's `refusals.rs`. The three seeds no longer take the same course, and pass without the fix too.
