# H90: a rename between shards that waits for a silent reader holds up other calls

## How it showed
A tester of the shards found it. A frozen mount had listed `/b`, so a rename from `/a` at another shard waited a read lease for it. A third mount's listing of `/a` waited as long.
That is within the bound on calls, but D16 says that it does not wait at all. With both directories at one shard it does not.

## Cause
A transaction's parts are prepared in turn. While a later one waits for its revocations, the earlier ones' intents hide their names and inodes.

## Fix
A later part that has waited a sixteenth of a read lease for a reader refuses, as it does for a delegation. Its client waits for that reader with nothing hidden, and tries again (`commit/deferrals.rs`).
On a slow network every reader is late, and a rename that has to begin again could lose to them for ever, as in [H66](H66-renames-that-all-come-late.md). So the attempt that follows waits, in every directory that it touches.

Two forms of that were wrong:

- Patience ended as soon as a part had been prepared in the directory. But a directory and a file born in it are two parts, so a deaf reader made the rename go round for ever. Patience now belongs to a request.
- The time ran from the session's first wait for that capability, so an earlier rename of the same name made a later one give way at once.

Any client can claim to be at its second attempt, and then holds others up as before, for a read lease. Tests whose scripted clients answer no revocation now have to do that, or to try again.

## Tests
`a_rename_between_shards_that_waits_for_a_silent_reader_holds_up_no_listing` and `a_rename_between_shards_gets_past_readers_that_are_always_late`, in the simulator's `fairness.rs`.
