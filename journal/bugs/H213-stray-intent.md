# H213: a directory hung for ever behind a stray intent

In the simulator's seed 50015559, a late copy of a `Prepare` made an intent for a rename that had long ended. Such an intent repeats its vote, and the coordinator aborts it.
But a change was already waiting behind this one, so it gave way and voted `Raced`. The coordinator took any refusal to mean that nothing had been prepared, and said nothing.

It now aborts on `Raced` too. The test is `parts_are_prepared_in_turn_and_one_refusal_aborts_them_all`, in `txn/coordinator.rs`.
