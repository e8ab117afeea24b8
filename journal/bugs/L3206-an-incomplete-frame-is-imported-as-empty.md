# L3206: `import` copied an incomplete frame as empty

## How it showed
An independent test of mounts crashed one so that a frame lost all its bytes, and imported the shot from that machine. The copy was empty, had no record of a loss, and the import succeeded.

## Cause
A mount refuses an incomplete file when it is opened, and the import opened no empty file. Nor did it open one whose earlier copy had its size and time, or a further name of a file.

## The rule and the fix
Success for a file of a batonfs mount needs that mount's word, so each such file is opened. Other sources are not asked, since they have no such refusal, and an open costs a round trip on NFS. An overlay on a mount is such another source.

## Test
The case `frame_that_has_lost_all_its_bytes_is_imported_as_empty`.
