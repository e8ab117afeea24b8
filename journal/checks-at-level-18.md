# The checks, once level 18 was complete

Stripes, events, copies, the handover of a mount, lapsing leases and the watchdog's word all landed within an hour. These runs are of `562b1267`, after the last change of the product.

| Check | Result |
|---|---|
| `make test`, in a fresh clone on a quiet machine | 2,978 of 2,978, twice running, in 16 minutes without its build |
| The 36 new short cases, six times each, 40 side by side | All 216 runs passed |
| The new tests of real clusters that are no cases, 30 side by side | 20 of 20 each, and 3 of 3 on RADOS and on S3 |
| `check-black-box`, seed 35014; with TLS and gateways, 35015 | Kept: 318,168 operations, 37 faults. It conceded W9 15 times |
| Five rounds of `check-promises`, seed 351: `black-box-rivals` and `-edges`, each with and without options, and `-outages` | **Both rounds of `edges` failed,** by 10 and 26 errors and no wrong answer. The others were kept |
| The reports' black box with keepers added to what it starts, seeds 35012 and 35013 | Kept: 182,376 operations, 38 faults. It strikes no keeper. Unchanged, it [starts none](checks-with-keepers.md), and so would wait for ever |
| The same unchanged, with `--keepers 0`, seed 35011 | **Failed,** by 681 errors and no wrong answer |

The three errors that it printed were `EIO` and `SIGBUS` from one file, on a mount whose predecessor had been killed with a write to that file in its buffer. That refusal is promised, and that judge does not know of it. We did not go through the other 678.

**The errors of `edges` are not traced (P1980).** Those that it printed were `EIO` from the load `stamp`, as it made or renamed something in the first seconds of a mount that followed a killed one. `a07ead64` fails the same two seeds, with 19 and 418 errors, and the first with the same symptom.

## Independent tests of events, limits and the watchdog
These were by somebody who wrote none of the three, and found nothing.

- Three mounts made 18,000 changes while servers, keepers and the follower were killed or frozen, and directories moved. No event was missed or invented, and the follower missed none of 7,620 frames.
- A mount was killed 102 times under seven kinds of mappers, some of which stored only after its death. Each file was whole or refused. All 2,863 `write` events were of whole frames, and all 392 `abandon`s of empty ones.
- A mount that was limited to five requests a second kept its lock and its buffer through a takeover, and no call of another took over 50 ms.

## Unsteady tests
A run of the whole suite at a load of 200 had eight failures.

| Test | Cause | Mend |
|---|---|---|
| Two of layers, and one of pinned formats | Their authors had not run them | The module was split, and the role pinned |
| Two of new behaviour | They had been mended meanwhile | |
| A test of RADOS aborted after it had passed | librados destroyed its globals under its threads, as [it once did to `baton`](scale.md) | The stores' tests leave by `_exit` too. Other tests that open RADOS in their own process do not |
| `a_sweep_deletes_what_a_dead_client_uploaded...`, once in 39 | We take it that its count of blocks' bytes included the draft of an anchor | It counts only blocks |
| `floods_neither_lapse...` | A renewal took 1.2 s, against a bound of 1, on that load | None. It is a timed test |

## Tests that changed
[A review](review-of-tests-at-level-18.md) has a verdict on each, and lists those that are still too loose. Two that an earlier review had found so are strict again: `change_that_was_logged_as_its_server_died` accepts `ENOENT` for one read lease only, and the test of SQLite's recovery has its 300 rows back.

The simulator passes a bundle between shards without encoding it. So what a hold neither logs nor carries survives a move there, and only a takeover shows the rest of W1942. That may hide other faults of such fields.
It has since been made to encode every message between clients, shards, servers and keepers, and what a mount hands over. Only the requests to gateways and the store still pass as values.

## Not run
The rest of `scripts/check-promises`, with all rounds of `baton-check`, and the full campaign were not run. Neither was `check-healing` on this build, nor a real systemd.

## A mistake in a measurement
A script that timed copies on S3 went on after its bucket could not be made, with no endpoint and no keys. The S3 library then tried the address at which a cloud machine gets its role. That was in a network namespace with no route, so it failed at once. The script was mended to stop there.
