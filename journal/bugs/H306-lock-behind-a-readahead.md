# H306: a lock outlived its last `close`

## How it showed
An independent test of the data path found it, in plain use. A reader closed a locked file while Linux was reading ahead, and `LOCK_NB` was then refused. If it opened the file again and locked another range, the first range stayed locked.

## Cause
Linux sends no release until a description's readahead has been answered. It names a lock's owner by the description's address, which the next `open` can get before then, so the mount took the two for one.

## Fix
Before a conflict is reported, the holder's mount fails the readahead of each description that has locks and has seen a `close`, and then waits for the releases. To wait for that readahead instead would have made `LOCK_NB` wait for the store.

A description has one handle. So if its address comes with another, its locks are released first. That is done only if the caller is seen in `flock` or `F_OFD_SETLK`, since a process's locks do span handles.

The request for a single page does not say whether it is readahead, and at first such a fetch kept the lock. But for any other fetch its thread stays in the kernel's function that reads one page.
So it is given up once that thread has ended or is seen elsewhere. A thread that is in there keeps the description, and so the lock, as it would on a local disk.

## Cost
A reader that has such a lock, and has closed a copy of its descriptor, loses its readahead under way whenever somebody is refused the lock or another mount changes the file.

## Tests
The cases of `locks/closing.py`, which hold the readahead up in the store.
