# The state of release 0.4.0

This tells what has been checked of the fixes since 0.3.0, and what is left. [The README](../README.md#known-issues) and [the known issues](../docs/known-issues.md) list the open bugs.

## What the independent tests found

| Test | Of | Finds |
|---|---|---|
| The core; the clients and connectors; the operator's tools | 0.3.0 | 6, 8 and 7 |
| Leases and mappings; nodes; mirrors; copies | The fixes | 5, 6, 13 and 10 |
| [Keepers](bugs/P4601-what-a-test-of-keepers-found.md); [binds and locks](bugs/L4642-what-a-test-of-binds-and-locks-found.md) | The fixes | 6 and 10 |

The fixes of what those tests found have had no independent test of their own. Several finds are the price of a fix, and 0.3.0 does not have them: L4642, W4644, H4647, S4650, half of S4646, P4601, H4602, P4604, H4606 and P4505. They should come first.

The test of the core judged its record by the rules that exist, and added none for the 25 or so promises that have no rule. The test of the clients used emulated kernels, which load modules, against its brief.

## Tests and judges that changed

[The review](review-of-tests-for-0.4.0.md) has a verdict on each change up to `66d68004`, and what was put back. These came later, and nobody else has reviewed them.

- The main campaign of the simulator allows seed 920 one symptom, as the expected failure of [H4672](bugs/H4672-leaves-that-are-loaded-in-turn.md). That file also has two changes of the harness.
- H3003's two cases restart the shards twice more in their set-up. The scenario that failed is kept, as the case of [P4690](bugs/P4690-idle-shard-on-an-older-store.md).
- Four tests that failed in the full suite are marked as [open bugs'](bugs/W4698-what-the-full-suite-found.md), with their assertions unchanged.
- U28's case of gateways and relays greets with wire 20, since 18 is no longer spoken. W208's case has a space inside an address in place of one before it, which is now allowed. Both ask as much as before.
- W4003's new story waits a read lease after it has set its quota, since a shard that has not heard from the others may pass one. It has not been seen to fail without its fix.

## What is not done

- U7, P307 and U31 have had no attempt that was built. W3106 is half mended: the count is no longer a false sum, but it is 1, and the case that found it still fails.
- The render night has not been run on RADOS under faults.
- Most new cases have run 20 times. Those of seats, of Linux 6.1, of systemd, of prepared trees and of the last finds have run between 2 and 15 times.
- The fixes have been timed [only together](cost-of-0.4.0.md). These costs are not timed: a sudden crowd with TLS; a sequential read of a file that is tethered; and large listings to many mounts.
- The first full suite was started on a machine with a load of over 200, and was ended after 2,522 of 3,165 tests, with about 22 failures. Among them were W4671, H4661, H4662 and P4690.

## Leads

- A slow keeper may stall its shard with large records.
- A healthy mount with 50,000 mapped files kept only 5,600 to 11,800 pages on a starved machine. Nobody has looked on an idle one.
- `Op::Warn` does not wait for a successor's grace, as `CatchUp` does.
- Seekers, `clear_old_times`, `first_wire` and the retry of marks remain from wires 18 and 19, and should be deleted.
- Servers' calls to each other have no lane of handshakes, which may explain H4663.
- `Recovery::stake` adds 1 to a peer's term unchecked.
- Four threads of a test got stuck in their own unmount while the endings of mounts were being mended. It is untraced.
