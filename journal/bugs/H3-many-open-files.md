# H3: about 20,000 written or locked files stopped a mount

## How it showed
With no fault, a mount that had written to that many open files spun on one core. An `fsync` of one byte waited for minutes, and the mount then expired.

## Cause
Every file has timers of its own, and each timer polled all files under the client's lock, so the passes came to run back to back. More work of that kind lay behind it:

- Each hold was renewed by a request of its own, which went ahead of other requests, and so did each release.
- Every timer also passed over all unanswered requests, and every write that waited for room over all files.
- The mount looked at every open file twenty times a second.

## Fix
- With more than 64 files, a sweep polls them once in a quarter of a read lease, 1,024 at a time. Timers that come sooner are in a queue, as are those of requests.
- Their holds are then renewed 200 at a time, by `RenewHolds`. A hold that has ended or moved is asked about by itself.
- Only 32 releases at a time go ahead of other requests.
- The driver pauses between polls that would run back to back.
- The mount's sweep leaves out a file that is merely open until it is next used.

## Cost
With 70,000 files written and 30,000 locked on one shard, which is 130,000 of the 131,072 holds and locks that it allows, the mount took about 45% of a core at rest.
In that one run, an `fsync` beside them took at most 0.1 s, 2.5 s through a takeover, and 1.5 s while all were closed.

One new operation. A recall's release can wait behind those of very many files that have just been closed.

## Tests
The client's stories in `crowds.rs`, the shard's story `a_batch_renews_only_the_holds_that_it_names_rightly_and_says_which`, and both cases `many_files_open_for_writing`.

## Attack
The client's three stories fail with the sweep, the batches and the limit on releases switched off. The simulator's `crowds.rs` takes 96 locks through a storm of moves, through moves whose shards
lose sight of each other, and through a refused log, and none expires. Some thousands of random seeds passed with batches in use from the first file on.
On an overloaded machine, a case expired at 40,502 holds. By the code, a sweep took as many polls as it had steps, however seldom those came, and a file that was not at rest was renewed only by the sweep after the one that found it due.
Now a late step makes up for its lateness, so that a sweep takes about a read lease at most, and the batches are made after the step's polls. `a_client_that_is_seldom_run_still_renews_very_many_holds_in_time` shows the first.
That these were the case's cause has not been shown. A thin link broke it too: see [L6](L6-evicted-writers.md#attack).

Beside 60,000 `fcntl` locks, and beside 30,000 mapped files with stores, an `fsync` took at most 1.2 s while they piled up, during a `syncfs` and while another mount listed them, and 2.1 s through a takeover.
Such a mount did not stop ([H47](H47-stopping-with-many-files.md)), and did not recover from an expiry ([H46](H46-many-lost-locks.md), [H49](H49-expiry-with-many-files.md)).

The case in `hangs` failed once on a machine with a load of 500: at 100,000 holds an `fsync` took over 15 s, after the mount had three times been too late for its sweep. We suspect H49's cause, and have not shown it.
A pause of 2.5 s at that size did not repeat it, with or without H49's fix.
