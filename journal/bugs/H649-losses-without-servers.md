# H649: `losses` gave no report while the servers were away

**Found by** an independent test of the operator's tools.

**How it showed, and cause.** A mount that had a loss waited for the servers to tell its path, and answered no other question meanwhile.

**Fix.** After 20 s it lists all its losses by id, whatever path was given.

**Test.** `losses_gives_no_report_while_the_servers_are_away`.
