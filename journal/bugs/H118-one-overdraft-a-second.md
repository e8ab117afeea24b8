# H118. A client over its allowance stores one file a second

This bug is open.

## How it showed
The simulator found it, in seed 10004467 of `--gateways`. Both gateways were away for 24 s. Fifty seconds after they were back, one client was still uploading its small files, about one a second, and a `stat` of one of them was still waiting. The run then ran out of steps.

## Cause
This is our reading of the trace and the code. The client's allowance at the gateway was used up, so each file's next batch needed an overdraft, and a small allowance has only one of those.
An upload that is told to wait tries again after up to a second (`put` in `nodes/client/src/transfers.rs`), and nothing tells it that the overdraft has come back. The default allowance is 2 GiB for each session.

Seed 11189289 showed why it is exactly one. All the waiting uploads had reached the longest pause together, so they asked in step, and one of them won.

## What was changed
Each block's pause is now shortened by a share that follows from its name. An overdraft is then taken soon after it comes back, which is four times a second at most.

## What is left to try
The gateway could keep such uploads in a queue, and invite the next when an overdraft comes back. We have not tried that.

## Tests
`a_client_over_its_allowance_soon_stores_its_many_files` in `testing/sim/tests/stories/seeds.rs` is expected to fail.
