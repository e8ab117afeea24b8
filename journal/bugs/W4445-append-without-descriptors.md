# W4445, W4446. A long append added more than it returned

A review of the journal found both, in what [L2140](L2140-append-after-a-short-one.md) had left. W4445 is fixed, and W4446 is open.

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

Only the first was built. `rest_of_an_append_whose_buffer_went_away_is_added_twice` is expected to fail.

## A fix of W4446 that was undone
[This patch](../scripts/raised-results.patch) returns the whole count past Linux. The mount already stops a thread on its way out of some appends, to set its offset. It did that for each long append of a process with several threads, and raised a result that was less than what had landed. W4446's case then passed, and a `writev` of 300 small buffers took 4 ms for 1.5.

An independent test found that it broke programs that work today, with no fault:

| | With the patch | Without |
|---|---|---|
| Another thread's `epoll_wait` fails with `EINTR` when a child ends, since Linux discards no ignored signal for a traced thread | 6 of 6 runs | 0 of 3 |
| `strace` cannot attach | 3 of 20 | 0 of 20 |
| A program built with `-fsanitize=address` reports a leak that is none, and exits with 1 | 11 of 25 | 0 of 25 |
| After a thread has called `exec` during such an append, `mount --replace` never succeeds | 5 of 5 | 0 of 3 |

W4446 takes a call that POSIX leaves undefined, so these are worse. An append that races with another mount's is still traced, so it may well have the same faults. Nobody has tried that.
