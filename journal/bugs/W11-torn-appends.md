# W11. Long appends, and those of many buffers, were torn

## How it showed
Another mount's bytes landed inside one append of over 256 buffers, or of several megabytes.

## Cause
Linux cuts such a call into several requests. The mount joined them only for writes through the page cache, and only up to 512 KiB.

## Fix
The first piece of any append brings the rest along from the caller's memory, up to 64 MiB. One of over 1 MiB is made under the right to buffer, which is not given up before its end.
Longer appends, and those of callers that the mount cannot see, can still be torn.

## Cost
Each append of 256 bytes or more costs a look in `/proc`, and a long one a copy in the mount's memory.

## Tests
The cases `appends_by_writev`, `appending_writev_is_torn` and `long_appends_are_interleaved`.

## Attack
An append of 72 MiB, and one of 8 MiB in a pid namespace, were torn. `very_long_append_is_torn` and `long_append_in_a_container_is_torn` are expected to fail.
