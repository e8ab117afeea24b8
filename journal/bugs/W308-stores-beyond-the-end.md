# W308. Stores beyond a file's end showed up in a hole

## How it showed
An independent test of files' contents found it. A program stored past the end in its last page, and then wrote further on. The hole had those bytes.

## Cause
A write dropped only the pages that it covered. The old last page was written back later, up to the new size.

## Fix
Before a write that may begin beyond the kernel's size, the mount drops the last page, whose write-back then ends at the old size. That costs one notice, and only for a file that may have stores.

## Tests
The case `stores_beyond_the_end_fill_a_hole`. Its twin with `ring_pages` passed before too, on Linux 7.3.
