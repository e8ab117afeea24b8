# L80. Appends of a 32-bit program overwrote each other

A tester of the mount found it.

## How it showed
Two programs for i386, on two mounts, each appended 1,000 records with `pwritev2` and `RWF_APPEND`. Every call and both syncs succeeded, and the file had about 1,100 records.

## Cause
Only `/proc/PID/syscall` shows [that flag](L12-unseen-appends.md), and it shows a 32-bit call by its own number. The mount took such a call for one that has no flags, and wrote at the kernel's old size.
It knew only the 32-bit reads and `stat`. So it also mistook those programs' libaio, long appends, `rename`, `chown`, `lseek` and `fcntl`, and some numbers for other calls.

## Fix
Each call is translated once, where it is read (`caller/narrow.rs`). A program has 32 bits if its stack and code lie below 4 GiB and its `auxv` has such words.
The callers of x32, and 32-bit ones on other processors, count as callers that the mount cannot see.

## Cost
One more read in `/proc` for each look at such a caller.

## Test
The case `appends_of_32_bit_programs_overwrite_each_other`, for `pwritev2` and libaio. The other calls have no case of their own.

## A sibling
A tester of this fix found that a vectored `RWF_APPEND` through the io_uring of such a program still failed with `EINTR`, since its vector was read in 64-bit words. The size of a word is now asked of the program. The case is `appends_by_the_rings_of_32_bit_programs_fail`.

## Attack
Programs for i386 on two mounts appended through the vDSO with writes of 3 MiB, vectors of 1,000 buffers, `pwritev2` at offset -1 and io_uring, and nothing was lost or torn.

After the mend, 400 vectored appends by the rings of two programs for i386 all succeeded, as did those for x86-64, with none lost or torn.
