# H428: `df` hangs once a RADOS pool has been renamed

## How it showed
An independent test of clients and stores renamed the pool. Writes went on, and `df` had no answer after 25 s, in three runs of four.

## Cause
By reading: `usage_of` finds the pool by its old name, and takes its absence for an outage.

## What is left
All of it. No fix has been tried. It has no test yet.
