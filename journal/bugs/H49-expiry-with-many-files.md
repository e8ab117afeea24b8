# H49: a mount with very many open files did not recover from an expiry

## How it showed
A tester of the locks found it. A mount with 64,000 locked files was evicted. Two minutes later a new file could still not be made there, and the mount had grown to 2.8 GB.

## Cause
Every file then needs a new hold and new attributes. Each of those requests was looked at again every two seconds while it waited for its turn, which made the client late. So its files lost their cover again and again,
and each time every one of them began another catch-up, with another request.

## Fix
The more requests are unanswered, the less often those that have yet to leave are looked at. While over 256 files are catching up unasked, each does so once at a time, and once more if it has had cause meanwhile.

After that, new calls still queued behind one round of those requests. With 40,000 files on three busy cores, the mount was back to normal after 20 s, and a create with an `fsync` took up to 8 s meanwhile.
With 64,000 that took over 20 s, and in that one run the mount's process ended after a minute, with 5,600 threads and nothing in its log. We do not know why.
Two more such runs on two cores had at most 1,650 threads, and the process lived. It was back to normal after 45 s in one, and not after 90 s in the other, whose cores were shared.
It also lived through an expiry with 16,000 files while no thread could be started. Nothing of ours sends a mount a signal, and a panic is logged, so it may have been killed from outside.

So requests for attributes, and for holds without the right to write, now have their own queue in the lane. While it is longer than the window, all else goes first, and they leave from both of its ends in turn, so that a new `stat` does not wait either.
At first they gave way without limit, so that a hundred busy callers could starve them. They now keep 32 places in the window.
The lane need not know who waits for which. The run with 64,000 files was not repeated.

## Cost
With over 4,096 unanswered requests, one that has yet to leave is slower to follow a move that another has found.

## Tests
The client's story `very_many_requests_that_have_yet_to_leave_are_seldom_looked_at`. The limit on catch-ups has no test.
`a_call_does_not_wait_while_the_upper_cache_catches_up_with_very_many_files` covers the queue.
