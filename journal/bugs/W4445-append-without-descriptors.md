# W4445, W4446. A long append added more than it returned

A review of the journal found both, in what [L2140](L2140-append-after-a-short-one.md) had left. W4445 is fixed, and so is most of W4446.

## W4445
A mount ran out of descriptors in the middle of an append of 4 MiB. That returned 1 MiB, and added 4.

Each later piece opened the thread's count of writes in `/proc` anew. The rule is that whatever is needed to answer for bytes is had before they land. So the file now stays open from the first piece on, which costs one descriptor for each such call. If it cannot be opened then, the append is made piece by piece, as before.

The case is `append_returns_less_than_it_adds_once_the_mount_has_no_descriptor_left`.

## W4446
If another thread protects a long append's buffer during the call, Linux stops short after all has landed. A program that then writes the rest adds it twice. POSIX leaves such a call undefined.

| Way | Why not |
|---|---|
| Land each piece by itself | [W301](W301-append-made-twice.md) built that, and it brought four worse bugs of plain use |
| Return the whole count with the first piece | Linux refuses a count beyond the piece |
| Cut the surplus off | Others may have read it, or appended after it |
| Answer the thread's next append from the surplus, if its bytes are the same | A truncate in between would lose an append that has succeeded. It would also not help a program that stops at the short count |

Only the first of those was built. What works is to return the whole count past Linux. The mount already stops a thread on its way out of an append to set its offset. It now does that for each long append of a process with several threads, and raises a result that is less than what has landed.

| Each call, by a program with two threads and a signal every 3 ms | Before | First try | Now |
|---|--:|--:|--:|
| `writev` of 3 MiB | 6.6 to 9.3 ms | 16.7 to 20.4 ms | 8.2 to 11.7 ms |
| `writev` of 300 small buffers | 1.2 to 1.7 ms | 9.4 to 10.6 ms | 3.9 to 4.2 ms |

Those are three runs in turn, of debug builds at a load of 200 to 300, where each wake-up is dear. The first try also set the offset each time, and tried to trace each later piece. To trace only if the buffer has gone by the first answer would cost less, and leave the race open for the later pieces.

What stays is a thread that has a tracer already, other processors than x86-64, and a program of one thread whose buffer is a mapping that another process truncates.
`rest_of_an_append_whose_buffer_went_away_is_added_twice` failed before. `append_whose_buffer_goes_away_adds_less_than_it_returns` demanded a result of 2 MiB, and let the file have more. It now allows 2 or 4 MiB, and demands that the file has just that.
