# H118. A client over its allowance stores one file a second

This bug is open.

## How it showed
The simulator found it, in seed 10004467 of `--gateways`. Both gateways were away for 24 s. Fifty seconds after they were back, one client was still uploading its small files, about one a second, and a `stat` of one of them was still waiting. The run then ran out of steps.

## Cause
This is our reading of the trace and the code. The client's allowance at the gateway was used up, so each file's next batch needed an overdraft, and a small allowance has only one of those.
An upload that is told to wait tries again after up to a second (`put` in `nodes/client/src/transfers.rs`), and nothing tells it that the overdraft has come back. The default allowance is 2 GiB for each session.

## What is left to try
The gateway could keep such uploads in a queue, and invite the next when an overdraft comes back. We have not tried that.

## Tests
`a_client_over_its_allowance_soon_stores_its_many_files` in `testing/sim/tests/stories/seeds.rs` is expected to fail.

## A seed that only looked the same
Seed 11189289 also stored one file a second until it ran out of steps. We guessed that the uploads asked for their overdrafts in step, and spread their pauses. The trace did not change by a microsecond, and had no refusal in it at all.
The simulated store had been made to take a second for each upload, and was working off its queue. The steps went on heartbeats, which the simulator sent for each waiting call, where a gateway sends them for each link. It now does the same.
The first seed takes another course today, so we cannot tell whether it had this cause too.
