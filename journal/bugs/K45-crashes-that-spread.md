# K45. A crash in a replay, an import or a checkpoint would spread

## How it showed
We found it by reading. No such crash is known.

## Cause
The quarantine knew only requests, the steps of transactions and background jobs. Each successor would have done the same work, and died of it.

## Fix
These three are tasks too, each named with its term. Refusing one stops much, so it takes two deaths, by the rule that already holds for requests.
A shard whose replay is refused stops as a damaged one does, and [its calls fail](K46-waits-on-damage.md). A refused bundle stays in its exporter's outbox. Without checkpoints the log is not trimmed.

A kill for memory leaves no time for a strike, and cannot be told from any other kill. So the watchdog writes the strike beforehand, once the process has grown by a quarter of `--memory` during one step
of one task, and withdraws it if the step ends. A task that is quicker than that write, or whose server is killed before it has grown so much, is still not covered.

## Cost
Three new actions in the stored strikes. Calls on a directory whose import is refused wait until an operator clears the quarantine.

## Tests
`a_replay_an_import_or_a_checkpoint_is_not_tried_again_once_it_has_killed_two_servers` in the shard's `damage.rs`, and `an_import_that_panics_kills_two_servers_and_no_third` and `a_request_that_takes_all_of_its_servers_memory_kills_one_server` on real processes.
`so_does_one_whose_server_is_killed_for_its_memory_at_once` is expected to fail.

## Attack
A kill or a restart leaves no strike, unless one step has been stuck for 10 s. But a step that is so slow and then ends has its strike for a moment, and the rest of the same replay was refused for it, with no death at all.
A shard whose checkpoint always took that long could not have started. A strike from the running term no longer counts. The test is `a_replay_goes_on_after_a_step_that_was_so_slow_that_it_got_a_strike`.

The test of memory never ends if a swelling gives no strike.

## The exact conditions in release 0.2.0
- **While a shard cannot start because its log, checkpoint or claim is damaged,** calls on its directories fail with `EIO`, from a read lease after a server has met the damage until up to 10 s after the repair. `status` names the object.
- A takeover waits for the shard's anchor in the data store. While that is away the shard's calls wait, and while it refuses they fail with `EIO`.
- A rename between shards that is already decided returns, but calls that need its names fail with `EIO` for as long as its page is damaged or its commit is in quarantine.
- With more than 256 MiB of changes waiting for damaged pages, a shard refuses all changes. A directory with more than 56 MiB of them cannot be moved.
- A removed file is freed only up to a damaged page of its own. The rest stays until that page is put back. If the freeing of a file is in quarantine,
  a change that needs room in its backlog waits until the quarantine is cleared or expires.
- The quarantine covers requests, transactions' steps and background jobs that abort their server, are stuck for 10 s, or take a quarter of `--memory` in one step. It covers a replay, an import or a checkpoint once that has done so twice:
  calls on the shard then fail, calls on the imported directory wait, or the log grows. It does not cover a task that has its server killed sooner for its memory. That can stop one server after another, but changes no answer (K45).
