# H1. A log line that could not be written ended its process

## How it showed
With their log disks full, killing one server killed the other two as they logged "lost touch". A mount with a full log disk died when one of two gateways did.

## Cause
After a failed write, `tracing-subscriber` calls `eprintln!`, which panics, and a panic aborts. The commands' own `println!` did the same. A log that reached the limit on
a file's size ended the process with `SIGXFSZ`, and a pipe that nobody read stopped every thread that logged.

## Fix
A thread of its own writes the log, from a queue of 1 MiB (`tools/baton/src/log_queue.rs`). Lines that do not fit or cannot be written are counted, and the log gives the count
once it works again. Panics and a command's last error go the same way. `SIGXFSZ` is caught. Commands print with `say!` and `complain!`, which cannot fail, and clippy
refuses the usual macros there. A mount from fstab starts without a log if there is no room to create one.

## Cost
Each process has one more thread. Whoever logs waits up to 20 ms for a log that has been quick, and not at all for one that is slow. A process that ends waits up to a second for its log.

## Tests
`testing/cluster/tests/logs.rs`, and the cases `full_log_disks_kill_the_servers` and `full_log_disk_kills_a_mount`.

## Attack
The fix made `baton status --json > FILE` succeed with nothing in the file if its disk was full, and so every other report. Such a command now fails. A reader that has gone, such as `head`, is still no failure.
The test is `a_report_that_a_full_disk_has_lost_is_a_failure_but_not_one_that_nobody_reads`.
