# U30: the page's password could be guessed at any rate, and `/metrics` had none

**Found by** a reading of the manual's limits.

**Fix.** The passwords from one address are judged in turn, and a wrong one holds up the next for a second. Addresses share 64 queues, which bounds both the memory and the guesses of all together.
`/metrics` has the same guard, and is shut unless it has a password or `--metrics-open`.

**Turned down.** Refusing an address after some failures would let anybody behind the same proxy lock the operator out.

**What it costs.** The right password waits behind the guesses in its queue. Whoever scrapes `/metrics` must add an option.

**What remains.** Both speak plain HTTP, and `/health` is open.

**Test.** `metrics_are_shut_or_want_a_password_that_is_slow_to_guess`.
