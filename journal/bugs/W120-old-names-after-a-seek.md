# W120. A listing showed old names after `seekdir`

## How it showed
A tester of the clients found it. A program listed a directory to its end, and later went back to a position that it had saved. It was shown names that had been removed long before, and none that had been made since.

## Cause
A shard's page of names is larger than the kernel's buffer, so the mount keeps it for the descriptor's next request. It used that page for any position within it.

## Fix
The page serves only a request that goes on from the last reply. Any other position gets a new one.

A listing that merely goes on, however late, still gets the rest of its page, as it gets the rest of the C library's buffer. POSIX leaves open whether it shows what has changed since it began.
The mount cannot tell that from a seek into its last reply, since Linux may hand only a part of a reply to the program.

## Cost
A seek can take one more request.

## Tests
The case `seekdir_shows_removed_names`.

## Attack
A directory of 3,000 names was listed with buffers of random sizes, and 241 times another mount removed a name before a seek to a saved position. Every listing was exactly right.
