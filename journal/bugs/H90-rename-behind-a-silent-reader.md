# H90: a rename between shards that waits for a silent reader holds up other calls

This is open.

## How it showed
A tester of the shards found it. A frozen mount had listed `/b`, so a rename from `/a` at another shard waited a read lease for it. A third mount's listing of `/a` waited as long.
That is within the bound on calls, but D16 says that it does not wait at all. With both directories at one shard it does not.

## Cause
A transaction's parts are prepared in turn. While a later one waits for its revocations, the earlier ones' intents hide their names and inodes.

## Fix
None has been tried. The later part could refuse if a revocation is not answered promptly, as it does for a delegation, and the client wait for that reader and try again.
But on a slow network every reader is late, and a rename that has to begin again can lose to them for ever, as in [H66](H66-renames-that-all-come-late.md). Now it waits one read lease at most.

## Test
`a_rename_between_shards_that_waits_for_a_silent_reader_holds_up_no_listing`, in the simulator's `fairness.rs`, is expected to fail.
