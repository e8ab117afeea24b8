# W426: `getcwd` lags behind a rename by the library

## How it showed
An independent test of clients and stores renamed a directory through the library. For 0.1 to 0.3 s after the call had returned, `getcwd` on a mount gave the old path, in three runs of three.

## Cause
`show_if_directory` did nothing for a client without an upper cache.

## Fix
Every client now ends a directory's rename or removal with a `CatchUp`.

## Cost
As on a mount: one more round trip for a directory's rename, and up to half a read lease if a mount that uses it is slow.

## Test
`a_move_by_the_library_returns_only_once_a_working_directory_has_its_new_path`, in `posix/moves.rs`.
