# W310. The offset after a racing append was wrong once the main thread had ended

## How it showed
An independent test of files' contents found it, in about 180 of 300 appends by a program whose `main` had called `pthread_exit`.

## Cause
The mount sets the offset through a copy of the descriptor. It asked the process's first thread for that, which had none left.

## Fix
It asks the writing thread itself, with `PIDFD_THREAD`. That also serves a thread with a table of descriptors of its own, and costs nothing.

Before Linux 6.9 there is no such flag, so there this remains a part of [W4](W4-unsynced-appends.md). `/proc` opens a new description, with an offset of its own. We have not tried to make the stopped thread call `lseek` itself.

## Tests
The case `offset_after_an_append_is_wrong_once_the_main_thread_has_ended`.
