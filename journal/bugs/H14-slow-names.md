# H14. With slow name resolution, no new link was ever made

## How it showed
With the first of two name servers silent, a name resolved in 5 s. After a move, `fsync` hung until the mount had expired.

## Cause
Each dial resolved the name again, within the 500 ms that it had to connect.

## Fix
Names are resolved on threads that no timeout ends, one at a time for each name, and the last good addresses are used meanwhile (`io/net/src/names.rs`). The names in the roster are resolved as
soon as they are known. All of a name's addresses are tried. A process's first survey waits for the resolver.

## Cost
The first connection after a name has changed its address goes to the old one.

## Tests
The test in `names.rs`, and the case `first_name_server_is_silent`.

## Attack
Its test fails with the fix taken out.
