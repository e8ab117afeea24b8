# W10. A starved thread brought a replaced name back

## How it showed
After another mount's `rename` had returned, the name still led to the old directory, because one process that was looking it up had had no processor.

## Cause
The kernel takes in the answer to a revalidation without the directory's lock, and starts its timeout only when the thread runs. No notice is sure to come after that.
Such a *loose* name got 0.25 s all the same, and a revocation waited 0.9 s and then took it for gone.

## Fix
A revalidation gets no timeout, and all that served loose names is deleted. A kernel whose notices about names are unsafe, as that of Linux 6.1 is, gets no timeout for any name.

A name that is given under the lock had the same timer: after 0.9 s the mount struck it from its books, so that a revocation sent no notice and held no walk. Now it stays there, and holds walks, until its thread is known to have run:
by its next request, by a change that has the directory's lock, or because `/proc` shows it asleep elsewhere or 10 ms of processor time further on. A caller that the mount cannot see gets no short name.
A mount that cannot read stacks takes any sleep for proof, though a thread can sleep while it takes an answer in.

## Cost
Without `-o long_names`, each name in a path costs a request to the mount once the kernel has had it for 0.25 s. The mount answers from its own cache. A render task makes [nearly five times as many requests](../cost-of-the-fixes.md).
In return, no change waits for a name to time out. For callers that the mount cannot see, each name in a path costs a request from the start, also one that is absent.

## Tests
`a_revalidation_gets_no_timeout` and `a_name_that_no_notice_could_take_back_gets_no_timeout` in `cores/kernel-cache`, and the case `starved_thread_brings_an_old_name_back`.
For the timer, `a_short_name_is_not_taken_for_gone_while_its_thread_may_be_starved` and the case `starved_thread_outlasts_the_timer_of_its_name`.
