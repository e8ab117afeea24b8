# How much data a listing should carry

Files up to 16 KiB are stored inline, and a listing first carried all of them, up to 1 MiB. One request then gave a client
a whole package, data and all, which is ideal for `grep -r`.

The first render night with 4,300 clients did not finish: tasks spent 33 s loading software. A task reads 32 modules of
8 KiB from about 22 packages, and so was sent 9 MB to use 256 KiB of it, all through the one shard that owned the software.

| Option | A task that reads one file in a package | A program that reads all 50 |
|---|---|---|
| Always send the data | 1 request, 400 KB | 1 request |
| Never send it | 2 requests, 13 KB | 51 requests |
| Send it once the client has spent as much on single files | 2 requests, 13 KB | 8 requests |

The last is the rule for renting skis, with a request priced at 64 KiB, and it is the one in use. The table is arithmetic;
the middle option was not run. A listing with data is encoded for each reply and not kept, because one would crowd a
hundred plain ones out of the shard's cache.

Measured on a quiet 32-core machine, three runs each, before (`bda2c0b`) and after (`c3e4172`), with
`scripts/bench --mounts 0 night --clients 1000 --tasks-per-second 60 --seconds 10 --warm-up 0 [--software-files 50000]`:

| | Before | After |
|---|---|---|
| 2,000 files: software step, p50 | 133, 668, 2,690 ms | 24, 44, 53 ms |
| whole task, p99 | 2.6, 7.3, 14.5 s | 1.0, 1.6, 1.8 s |
| 50,000 files: software step, p50 | 766, 1,750, 2,210 ms | 38, 52, 58 ms |
| whole task, p99 | 5.9, 10.3, 10.6 s | 1.0, 1.7, 1.7 s |

It costs requests. In the one earlier run that kept up there were 56,000, and now there are 80,000 for the same server
CPU time: one more for each of the first few small files that a client reads in a directory. They still do not grow with
misses or with the size of the tree: 25 times as many files made 10% more requests, for the extra packages touched.
