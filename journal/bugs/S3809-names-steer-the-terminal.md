# S3809, S3811, P3810: what the commands print and read

**Found by** independent tests of the access rules (S3809, S3811, P3810) and of a first deployment (S3606, the same as S3809).

## S3809: a user's file name steered the operator's terminal
`status`, `losses`, `du`, `where`, `caps`, `move` and `stripe` printed names as they were, so a user could erase or add rows. Each command chose for itself whether to escape.

Now one function, `print::line`, escapes control characters and those that reverse text. Every cell of a table, every report, every complaint and the last error pass through it. A report keeps its own line breaks, so the few that name a path in a sentence pass that through it first. JSON is left to its encoder.

## S3811: the private key was printed
With the credential's text in `BATON_CREDENTIAL`, the error quoted it as a path, and `--help` showed it. `secret_file::shown` now names only what can be a path, and the help hides the variable's value.

## P3810: a huge credential or password was read whole
`secret_file::read` is the one reader of both, and stops at 1 MiB.

## Tests
`testing/cases/commands/printing.py`. Each fails on `48cf456b`. None of these has a cost.
