# H120. A lookup failed though it needed no refused change

This bug is open, and has no test.

## How it showed
The simulator found it, in seed 11090566 and in 11023345 of `--strained`, on 7438fdea. While the store refused a shard's log, a lookup failed with the store's error. The checker knew of no refused change that it needed. Seed 11164700 of `--slow-store` got the same verdict.

## Cause
It is not known. In the first two the client had no lock, so it is not [the price of L69](L69-failed-change-after-its-lock.md). The first seed fails on ec6e746d too. In both runs the store was also slow, and left outcomes unknown, so the checker may be at fault.

## What is left to try
Trace the seeds.
