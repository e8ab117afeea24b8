# S12: under `make run`, every local user was an administrator

## How it showed
An ordinary user moved root's directory to another server. One who had made the folder `blocks` of a mount's `cache_dir` could also read root's files there.

## Cause
Servers on loopback want no credential by default, and `make run` took the default. The disk cache set the mode of its folder only if it made it.

## Fix
`make run` passes `--tls`. A server that goes without TLS by default says so in its log. A mount refuses a cache folder that is not its own user's alone.

## Cost
The cluster of `make run` pays for TLS, and its commands must be run by the user who started it.

## Tests
The cases `another_user_is_an_administrator_under_make_run`, which takes its flags from the Makefile, and `a_cache_directory_that_another_user_has_made`.

## Attack
The README's first steps work as written after `make run`: the move, the killed server, `baton up`, `web`, `top`, `bench night`, `make stop`, and `make run` again.
