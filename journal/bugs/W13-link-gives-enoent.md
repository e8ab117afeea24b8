# W13: `link` of a file that exists gives `ENOENT`

## How it showed
While one process calls `fstat` on a file, and another links it and removes the new name again, some of the links fail.

## Cause
It seems that an answer with the lowered link count overtakes the answer to the `unlink`. Linux then lowers the count once more, believes zero, and refuses `link` without asking.

## Fix
None yet. Until the kernel has taken in an `unlink`, or a rename that replaces a file, no other answer should give it that file's lowered count.

## Cost
None.

## Tests
The cases `link_of_a_file_that_exists_gives_enoent` and `link_beside_a_stat`, which are expected to fail.
