# W10. A starved thread brought a replaced name back

## How it showed
After another mount's `rename` had returned, the name still led to the old directory, because one process that was looking it up had had no processor.

## Cause
The kernel takes in the answer to a revalidation without the directory's lock, and starts its timeout only when the thread runs. No notice is sure to come after that.
Such a *loose* name got 0.25 s all the same, and a revocation waited 0.9 s and then took it for gone.

## Fix
A revalidation gets no timeout, and all that served loose names is deleted. A kernel whose notices about names are unsafe, as that of Linux 6.1 is, gets no timeout for any name.

## Cost
Without `-o long_names`, each name in a path costs a request to the mount once the kernel has had it for 0.25 s. The mount answers from its own cache.
In return, no change waits for a name to time out.

## Tests
`a_revalidation_gets_no_timeout` and `a_name_that_no_notice_could_take_back_gets_no_timeout` in `cores/kernel-cache`, and the case `starved_thread_brings_an_old_name_back`.
