# W4545. A mount that was stopped as it was being replaced exited with 0 after a loss

An independent test of mounts found it.

## Cause
The old process passes the signal on to its heir, and waits for that to end. It then exited with 0, whatever had become of the writes. The rule is that success needs evidence.

## Fix
A process that has ended its mount with all writes saved leaves its number in a note. The old one exits with 0 only if it finds its heir's there.
The heir is not its child, and Linux tells others of an exit status only from 6.15 on. A pipe would have changed what is handed over.

## Cost
An heir of 0.3.0 leaves no note, so such a stop exits with 1.

## Tests
The two cases `stop_beside_a_replacement_…` in `testing/cases/mounts/endings.py`.
