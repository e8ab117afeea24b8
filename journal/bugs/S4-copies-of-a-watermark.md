# S4: one refused rename took gigabytes

## How it showed
A modified client sent a rename with thousands of invented ancestors after a long watermark, and took its server far past `--memory`.

## Cause
The verdict went to every part at once, each time with a copy of the whole watermark.

## Fix
A command carries the watermark only as far as its eighth straggler. Parts that only check something leave no record (S8).

## Cost
While a client has more than eight changes waiting for a shard that is away, the records of its other transactions' parts are kept for longer.

## Tests
`a_verdict_does_not_carry_a_long_watermark_to_every_part` in the shard's stories, and `one_refused_rename_cannot_take_a_server_past_its_memory` in `--test trust`.
