# L700: a distant descendant of a lost lock's holder was not stopped

## How it showed
We found it while reading the code for [L9](L9-lost-locks.md#suspects). A process 71 generations below the holder overwrote the next holder's file.

## Cause
The mount followed 64 parents, and took a line that it had cut short for a whole one. So it did if a parent ended during the look.

## Fix
It follows the line to its top, and reads a process again whose parent has just gone.

## Cost
None.

## Tests
`distant_descendant_of_the_holder_of_a_lost_lock_overwrites_its_successor`.
