# W480: a mapping of a growing file shows zeros

## How it showed
An independent black-box check, on seed 15004 and `d5ff2b05`. A follower mapped a file of 10,000 bytes, and found zeros from 5,000 to 8,191: from an earlier end to the end of that page.
A server had been deaf until 1.7 s before. The final audit found nothing lost.

Four more runs of that seed passed. On `11d75544`, without witnesses or buffered names, two of four failed with zeros in a mapping, so it is older than the fixes since then.
One had the same range, 2.6 s after two killed servers were back. The other had zeros from 1 to 3,694 in a file of 5,081 bytes. All three were on mount 1.

## Cause
Not traced. The ranges suggest a page that was padded at an old end, and kept when the kernel's size grew.

## What is left
All of it. No fix has been tried, and it has no test yet.
