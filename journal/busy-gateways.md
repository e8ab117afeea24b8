# A busy store, and a limit that honest writers cannot get stuck on

## The problem
With no fault at all, honest writers lost their files in two ways.

**The limit on uncommitted blocks could stop a writer for good.** With a limit of 8 MiB, writing 30 MiB failed now and then. We looked into the store while
a writer was stuck, and found blocks 1, 2, 4, 6 and 8 of its file. A file's batches commit in order, so blocks 4, 6 and 8 waited for block 3. And block 3 was turned
away by the gateway and by the server, because those three had taken the allowance of both. After three write leases the client gave up, and the writes were lost.

**A store that was only slow lost every frame.** We had 24 mounts write 64 MiB each through two gateways, to a disk that takes 40 MB/s. That should take 40 s.

| | Mounts that lost their frame | Written to the store, for 1.61 GB | Time |
|---|---|---|---|
| Before | 24 | 7.52 GB | 180 s |
| Probes in a lane of their own, and no patience | 0 | not counted, but 268 hedges | 46 s |
| **And heartbeats that nothing holds back** | 0 | 1.81 GB with a load of 140 on 32 cores. Another run, with a load of about 30, had 15 hedges | 45 s and 41 s |

The times are the disk's, which was emulated. The bytes leave out blocks of up to 1 MiB.

## Overdrafts
The limit can hold an honest writer in four ways. Later batches can take the allowance. One batch can be larger than the allowance. Several files can each have half of a batch
in. And so can several sessions of one credential. These options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Have the client buffer less when its blocks are small | It moves the threshold. A client does not know the limit, nor what the rest of its credential has used |
| Upload in order, within a window | It mends only the first way, and not even that after a gateway has failed |
| Commit each block as it lands | A crash could then leave later writes without earlier ones |
| Reserve a whole batch before uploading it | A round trip on the path of every `fsync`, and the reservation dies with its gateway |
| **An overdraft for the batch that a file commits next** | It costs nothing until a limit is met |

An upload that meets the limit waits, without asking again, until its batch is its file's next. It then asks for an overdraft, which has room for any batch: 32 MiB, or 4,096 blocks.
That batch needs nothing more, so it commits, and the overdraft comes back. A session or a credential has one overdraft for each GiB of its allowance, and at least one, so a client that
calls every block urgent gains little. All overdrafts go by one gateway. Otherwise two batches could each hold the overdraft of one gateway, and wait for that of the other.

Two more things must not wait for the allowance. Discards have a limit of their own, and are now tried again. And a server no longer gives up its search of a large file after a second, which
would have meant that it never settled that file's blocks. We found that by reading, and have no test of it.

### What the simulator found at once
Its first 300 runs through gateways had a hang. A gateway froze with an overdraft's block, and the client sent the block by another. The block was committed, overwritten and collected. Then the first gateway
woke, and stored it again. No extent used that copy and its hold lived on, so it kept the only overdraft for ever.

We had foreseen such copies, and had wrongly thought that they needed a full store too. The client cannot clean up after them, since it cannot know when the last copy has landed. So the shard now logs how far
each hold's blocks have been committed, refuses earlier ones, and calls them garbage if no extent uses them. That costs one small edit in each flush that has blocks, and no round trip.

"That batch needs nothing more" was wrong as well. Once a mapping could take the right to buffer from other writers, a flush of theirs could hold the only overdraft and wait for the mapping's, which needed it.
After sixteen write leases the honest mapper was evicted, in 5 of 1,000 runs, none of them among the 300 that the tests made. Batches with and without that right now have separate overdrafts, and the first kind waits for nobody.

With the overdraft switched off, and allowances of at least four blocks, one of 300 runs hangs. With the old patience put back, six fail.

## Waiting
The client no longer has any patience to run out of. Neither has the gateway, whose timeout of 30 s counted time in its own queue, and sent an upload round to the end of that queue.

A gateway that had no memory for an upload used to stop reading its link for a second, and then turned the upload away. Reads and probes waited behind it, and the client took the upload to the next gateway.
Now the gateway drops the body, keeps the upload's place, and invites it when its turn comes. Each link has one place in that queue, so mounts take turns. Once it has been invited, a client announces its uploads
instead of sending them in vain, until it has none under way. That costs a round trip for each block, and only while the gateway is short of memory. Uploads get half of the memory at most.

The clients of RADOS and S3 have timeouts of their own. So the store's lane for uploads narrows by one for each upload that takes 10 s, and widens by one for each that does not. In a model of a store that takes a second
for each upload, 500 uploads then cost 546 writes. In a lane that stays 64 wide, each would wait longer than its timeout. We have not tried this on a real store.

## Hedges that doubled the work
- A probe shared the store's lane with uploads, so a busy gateway looked dead beside an idle one. Probes, uploads and reads now have a lane each.
- Reads then overtake uploads, which the router took for a sign of a lost daemon. A request now minds only being overtaken by one that is at least as heavy.
- We expected that to be all, and still counted 268 hedges. Those that we looked at all came in a request's first 400 ms. A link's task read before it sent, so a stream of uploads could use up its whole turn. And a heartbeat
  that had waited for the store's answer was marked as stalled if the task ran 20 ms later. We mended both together, and do not know which mattered more.

What remains are gateways that get no processor for 80 ms, which no client can tell from frozen ones.
