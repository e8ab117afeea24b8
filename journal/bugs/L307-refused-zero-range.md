# L307. A `FALLOC_FL_ZERO_RANGE` that was refused had erased its range

## How it showed
An independent test of files' contents found it. In a volume over its quota, the call gave `EDQUOT`, and all of a synced file read as zeros.

## Cause
The mount committed the punch, and only then lengthened the file.

## Fix
Both travel in one flush (`Write::Zero`), which the shard makes or refuses whole. To lengthen first would have left a longer file whenever the store refused the punch. It saves a request.

## Tests
The case `zero_range_that_fails_erases_synced_bytes`.
