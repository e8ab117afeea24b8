# P3810: an oversized object of a mirror was read whole

**Found by** an independent test of access rules. A head of 3 GiB took 3 GiB of memory before it was refused.

**Cause.** Objects were read without a limit.

**Rule.** Bad input is refused in bounded memory.

**Fix.** Every read has a range: 64 MiB for the head, and a window for all else. A larger node is read only after a look at its size, and one at a time.

**Cost.** The head is read twice, since a ranged read tells no version.

**Test.** `testing/cases/play P3810`.
