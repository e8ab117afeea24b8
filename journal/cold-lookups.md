# Lookups that are in nobody's memory

## The problem
The target is 400,000 requests a second on 24 servers, nine in ten of them not in memory. On two billion files, `rate --kind lookup` made 260,000, of which only 85,000 were cold: it looks up a whole path, and the two upper directories are in memory.
Its streams also chose at random, so the one fullest shard gathered all the calls in flight.

`rate --kind cold` lists a group of directories once, and then asks for one file in each, 32 at a time. A stream keeps to its own groups, so no directory is asked for twice before all have been. Every answer's size is checked.
`pages_loaded_per_request` is the share that was not in memory: 0.96 with 25 directories to a group. **It is kinder than independent clients would be,** since 32 requests share a packet, and like `lookup` it asks for no listing.

## The roofline
A server's share is 16,700 a second, so its shard's thread has 60 us for each, and at 8 ms a read it needs 134 in flight. The thread took about 50 us: 38% to unpack sections, and 25% to hand the read to librados.
RADOS cannot read several objects in one call, so each lookup also costs the server and a daemon two packets.

| With three daemons and the clients on the same four busy cores; two runs | The shard's thread, us a lookup |
|---|---|
| Before | 58, 47 |
| Unpacking writes its numbers in place, sorts only the names' hashes, and uses `memchr` | 48, 52 |
| Also, with 32 operations under way, other threads start the reads of heads | 28, 38 |

The first gain is within the noise of those runs. The store's lane for pages was also widened from 128 to the shard's own 256, which one machine cannot show.

On a quiet machine of 32 cores, one shard was full at 12,600 lookups a second before (10,100 to 12,900 in three runs), and at 15,200 after (13,900 to 15,300). That is 75 and 60 us of its thread, from 03b97560 to f22e215c, which differ in other changes too.

    scripts/bench --on rados --mounts 0 --servers 1 --cache 16MiB rate --kind cold --files 1000000 \
        --per-directory 100 --clients 6 --depth 4 --warm-up 12 --seconds 5

## At full size it is missed by half
On two billion files, 24 servers made 142,000 and 193,000 requests a second, 0.99 of them cold. The shards were 45% busy, and a batch's p99 was 400 to 630 ms.
The median machine of the store was half busy, and the two fullest had 46% of their processors taken by their hosts. A batch of 32 waits for its slowest read, and meets any one of 56 daemons about every other time, so we take the slowest daemons for the limit.
We did not try more streams. Even so, the shards' threads would be full at about 400,000, so the target has no room to spare on those machines.

## What we did not build
A search of a packed section that builds only the wanted value would save most of the unpacking. But a real client's first lookup asks for the whole listing, so only the benchmark would gain.
