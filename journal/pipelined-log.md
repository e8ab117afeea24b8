# Overlapping log appends

## The problem
A render task waits for seven changes one after another: five creates, a sync and a rename. With one append in flight, a
change that arrives meanwhile waits for that append and then for its own. On separate machines a RADOS write took
3.8 ms, and a create with eight clients took 10 ms. Even a lone task meets this, because the background flush of one
image is in flight when it creates the next.

## What it needs
A record counts only once all before it are there. The fence goes in the first free position, so the old owner can
never acknowledge what it wrote beyond it, and the successor goes on four positions later. Each record says how much of
the log its writer knew to be durable, so that replay can still tell a lost record from one that never landed.

## Options, measured
Three servers, three RADOS daemons and the clients each on their own virtual machines (2, 4 and 8 cores), round trips
of about 1 ms. Three runs of each, in turn; each cell is their range.

| | One at a time | Always up to four (`6ed3db1`) | Up to four, below 128 edits (kept) |
|---|---|---|---|
| Create, 8 clients, p50 | 10.0-11.1 ms | 7.3-8.6 ms | 7.6-8.7 ms |
| Create, 300 clients, per second | 24,700-25,700 | 21,400-24,300 | 24,100-27,500 |
| Create, 300 clients, p99 | 14.9-20.5 ms | 22.7-24.1 ms | 17.7-19.6 ms |
| Night, the output step, p50 | 72-82 ms | 59-64 ms | 62-63 ms |

    baton bench rate --kind create --clients 8 --seconds 3      # and 300
    baton bench night --clients 8 --tasks-per-second 10 --client-cache-mib 256 --software-files 200 --warm-up 3 --seconds 6

## The wrong guess
We expected the largest gain under the heaviest load, where the log is always busy. There it lost 5 to 13% in each
pair of runs. The likely reasons, not measured apart: four times as many appends make each one slower at the store, and
clients that wait for their last answer fall into step with a single append anyway. So appends overlap only while
little is waiting, which keeps the gain for the render task and costs the saturated shard nothing.

## What it costs
Up to four times the log writes, and their deletes, on a shard with a moderate load. Appends start at least 1 ms apart,
so a store as fast as a local directory hardly ever sees an overlap.
