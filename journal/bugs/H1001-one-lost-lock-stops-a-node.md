# H1001: one lost lock stopped every new program of its machine

## How it showed
An independent test of restarts found it. A viewer had a shared `flock`, or an idle program had a SQLite database open in WAL mode, when their mount expired or crashed. Every later process got `EIO` for every change, and `baton status` showed nothing.

## Cause
A lost lock stopped every newer child of its holder's ancestors, and `init` is one of those.

## Fix
By [one rule for lost locks](../lost-locks.md), a shared lock stops only its holder. An exclusive one stops everybody, but `baton status` names its holder, and a mount with `kill_lock_holders` kills that.

## Tests
The cases of `locks/render_nodes.py`.
