# P4381: `restore` misread `URL@name?conf=FILE` and `URL@name/path`

**Found by** an independent test that followed the manual as a newcomer. Both were called no mirror. `yearly=3`, `--every hourly` and `30D` were refused too.

**Cause.** The source was split at its last `@`, unless a slash followed.

**Rule.** What has one meaning is taken, and what has two is refused.

**Fix.** `restore` tries each `@`, and takes the one reading that names a mirror with that snapshot. Schedules know years of the calendar, `--every` knows the names of periods, and units may have capitals, but for a lone `M`.

**Cost.** One more look into the store for each `@`.

**Test.** `testing/cases/play P4381`.
