# H2101: a `chown` waited two read leases for one frozen mount

## How it showed
The check of the promises found a `chown` of a file that took 3.4 to 4.1 s, beside a frozen mount that had only looked at the file.

## Cause
The change waited out that mount's lease, and each of its tries named the mount as a watcher again. The `CatchUp` that follows a `chown` then waited for that watcher from the start.
A linked watcher without a hold counted as silent only for a directory.

## Fix
The rule is that **one silence is waited out once.** Such a watcher is silent if a revocation has waited out its last lease, and it has been unheard for a read lease.
The first condition alone was proposed. But a client can say that it watches a file without renewing its lease, and must then be asked.

## Test
The last story of the simulator's `defences.rs`, which also runs without the fix.
