# W480: a mapping of a growing file shows zeros

## How it showed
An independent black-box check, on seed 15004 and `d5ff2b05`. A follower mapped a file of 10,000 bytes, and found zeros from 5,000 to 8,191: from an earlier end to the end of that page.
A server had been deaf until 1.7 s before. The final audit found nothing lost.

Four more runs of that seed passed. On `11d75544`, without witnesses or buffered names, two of four failed with zeros in a mapping, so it is older than the fixes since then.
One had the same range, 2.6 s after two killed servers were back. The other had zeros from 1 to 3,694 in a file of 5,081 bytes. All three were on mount 1.

## Cause
Three things give this symptom, and the record of that run cannot tell them apart.

- **The check's own copy.** It copies a mapping up to the first page that fails, so it also reads beyond the size that the file had when it began. If an append overtakes it, it has the old padding of one page and the new bytes of the next.
  That is no bug. On ext4 the same loop found zeros in 3,265 of 1,119,158 copies, and never below the size at the start. It fits both ranges from 5,000 to 8,191.
- **[W621 and W622](W621-zeros-at-an-old-end.md),** which were real, and are fixed.

## What found nothing
Followers that read only up to a size which had been synced or shown, by mappings, `read` and `sendfile`, beside paced appends, kills and pauses: no zeros in 1,311 files. Their writers paused too much, and never raced with each other.

## What is left
`scripts/check-black-box` is unchanged, so it can still report the first.
