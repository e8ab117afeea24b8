# W309. A ring's `RWF_NOAPPEND` was appended, with no race

## How it showed
An independent test of files' contents found it. A ring appended a record, the file grew by other means, and the ring rewrote the second record. That was appended instead.

## Cause
A handle remembered where its last piece had ended, so as to know the next piece of that call. It remembered that beyond the call's end.

## Fix
That memory is now one thing with the right to buffer that the call keeps, and ends when anybody else has had the inode's lock. While it lasts, nobody else has changed the file. It costs nothing.

## Tests
The case `noappend_by_io_uring_is_appended_on_a_lone_mount`. Our first draft passed on the old code, since each of its rings had a new worker.
