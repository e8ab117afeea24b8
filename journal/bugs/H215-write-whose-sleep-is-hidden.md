# H215: a read and a write of one page stand still for a minute

[No write goes through the page cache](../direct-writes.md) any more, which ends all of this. The rest of this entry is from before that.

## The symptom
On one build of Linux 6.18, a task of the night waited 60 s in a write to its log. On the farm, which runs that build, calls stalled for 60 or 120 s, and some then got `EIO`. Nothing was lost.

## The cause
There writes go [through the page cache](../cached-writes.md). A fetch has its page locked, and waits for each write that may have copied bytes into it. If that write is waiting for the very page, only its stack shows so.
We looked for `folio_wait_bit`. That build shows no such frame in a write:

    __filemap_get_folio fuse_perform_write fuse_file_write_iter vfs_write

So each waited for the other, until the fetch gave up after 30 read leases. Every test had passed on Debian's kernels and on 7.3.

## The fix
The wait is also known by its innermost frame. Only that one counts, since a write that is reclaiming memory has the same caller further out.

A write that sleeps somewhere unknown no longer gets a minute. A readahead of several pages fails at once, which the kernel repeats silently, and any other fetch after one read lease. That frees the page.
We know no rule without the stack: to answer the fetch could show bytes that the write has replaced.

## The evidence
One thread writes 96-byte lines, while another on the same mount reads the file and drops its page. On that build, `397a3a09` hung within ten seconds. With the fix 5,060 writes passed, none slower than half a second.
The test is `a_wait_for_a_page_is_known_without_the_function_that_sleeps`. We cannot boot that build in our tests, and nothing exercises the failure after an unknown sleep.

## Wrong guesses
We first blamed that day's changes, since twelve earlier nights had not stalled. And our first reproducer opened its reader after the first write, which gives a handle that bypasses the page cache.
