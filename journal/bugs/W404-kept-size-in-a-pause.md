# W404: the size of kept writes went back in a pause

An independent test of the core filled the store, had `fstat` show the size of writes that were being kept, and paused that mount. After a read lease another mount showed the old size.

A kept file set no mark, since it meant to commit instead, and could not. So readers passed its silent writer.
[The fix of U6](U6-shown-size-goes-back.md) ends that: the mark is now set before a write is buffered, and so before it can be kept. It costs nothing more.

We first thought that was all. The simulator's seed 974 then found the same for a program that uses the library, which sets no mark before it writes. Nor does a mapping's store.
So whoever is about to be shown kept writes now waits for the mark. Below level 14 there is none, and the `stat` or read fails as the store has.
While the store refuses the log itself, such writes are still shown without a mark. That remains open with U6.

The case is `size_of_kept_writes_goes_back_in_a_pause`, and the simulator's `shown` has two stories.
