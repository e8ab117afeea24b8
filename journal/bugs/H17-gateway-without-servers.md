# H17. A gateway that was cut off from the servers stopped uploads for good

## How it showed
A gateway reached the mount and the store, but no server. Once 2 GiB had been charged to the mount, its syncs never returned.

## Cause
The gateway could not learn that blocks were committed, so it answered `OverLimit` for ever. The mount took that for a good answer, and tried the same route again.

## Fix
A gateway whose questions no server has answered for a second fails an upload that is over a limit as unavailable. The mount then takes another route, as in [H16](H16-gateways-that-fail-quickly.md).
The simulator's gateways share that code.

## Cost
Such a block is sent twice. While no server answers at all, a mount that is over its limit retries its uploads, where it used to park them.

## Tests
`a_gateway_that_no_server_answers_says_so_until_one_does` in `nodes/gateway/src/uploads.rs`, and the case `gateway_cut_off_from_the_servers`.

## Attack
Its test fails with the fix taken out.
