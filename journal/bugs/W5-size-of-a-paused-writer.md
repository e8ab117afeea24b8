# W5. Size and mtime went back while their writer was paused

## How it showed
`fstat` on the writer's mount showed 200 bytes. That mount was paused, and `stat` on another showed 100 bytes and an older mtime.

## Cause
A mount showed the size of its buffered writes, and other mounts pass a writer that is silent.

## Fix
A `stat` or a seek to the end commits the file's buffered writes before it answers. Attributes that include such writes get no timeout, so that every `stat` asks. Writes that the store refuses are still shown, which is W7.

## Cost
A `stat` after a write takes a commit, and with `-o buffer_names` so does one after a create. It waits through an outage. Other requests for such a file's attributes cost a look in `/proc`.

## Tests
The case `size_goes_back_while_its_writer_is_paused`.

## Attack
`SEEK_HOLE` still showed the buffered end. It now commits too, and its case is `end_that_a_seek_for_a_hole_has_shown_goes_back`.
A `stat` by path, in a listing, or after a `read`, `chmod`, `link` or `open` showed nothing that went back, nor did the mtime of an overwrite or of a directory with buffered creates.

## Since then
The commit gave way to [a mark in the hold](../shown-sizes.md).
