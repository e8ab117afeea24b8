# Three rules for the operator's tools

Two independent tests, of the tools and of a studio's work, found some twenty faults in the commands. Three of them lost data. Most broke one of three rules, so we enforced the rules and read every command for other breaches.

## A removal carries the lease that justified it

**The problem (L304).** `rm` checked the names above a directory, and then sent removals that were good for half a write lease and were sent again until answered. With `rm` frozen and a server killed, 384 of 5,488 files went after a rename had taken them out of the tree.
`import --replace` had a check of its own, which trusted any look that took under a second. In the same test it replaced 62 of 935 files.

| Option | Verdict |
|---|---|
| A request names its ancestors | A shard would have to hold names still that other shards own. Not built |
| A deadline in each request | The plainest, but it needs a new wire, and would not protect against the servers of 0.2.1. Not built |
| A second session for the path's leases | The command's own changes would revoke them. Not built |
| Cut the link's deadline short | Chosen. Shards already enforce it, also for transactions, and nothing changes on the wire |

A change is given a last moment, which is the end of the lease on its path. While it is unanswered, no shard that has been sent it gets a later deadline. After that moment it is sent withdrawn, so the answer is either its true result or a final refusal, and the command looks at the path again.
A rename outwaits the same lease, or the command's word that its changes are over. Where a name gets no lease, the command waits. Both commands share `trees/confinement.rs`, and the rule of one second is gone.

**The price.** A change must be made within a read lease of the look. If none is for a write lease and eight read leases, the command stops. A change that is too late holds the same client's other changes at that shard up until it is withdrawn.
`import --replace` has become a client with an upper cache, so each large file that it writes costs one more request. We did not measure the speed of either command.

**Left out.** A change of attributes to a file that the same import is still writing follows those writes, and has no last moment. That file is the import's own copy.

## A conf file is used whole or refused

**The problem (L1201, S1103, W1104, P1105).** The file's settings were applied after the environment's, which we took to mean that they win. But `object_store` ranks `AWS_ENDPOINT_URL_S3` above `AWS_ENDPOINT`, and `AWS_REGION` above `AWS_DEFAULT_REGION`, and adds a session token to any keys. A drill on copies adopted the live bucket. Lines without `=` were dropped.

| Option | Verdict |
|---|---|
| Ignore the environment whenever there is a file | The simplest, but it breaks every site that keeps its keys or `AWS_ALLOW_HTTP` in the environment |
| Three groups: endpoint, region and static keys | The first proposal. `AWS_SKIP_SIGNATURE` and the style of addressing still overruled the file, and the environment's static keys beat a file's role |
| Six topics, from reading the library's builder | Chosen. A setting that settles a topic drops all the environment's settings of it |

The file is refused, by line number and without its text, for a line that is no setting, a second profile, two values for one thing, half a source of keys, two sources, or another bucket. People copy it from a shell script, a unit or Amazon's own file, and one small reader takes all three forms.
Librados lets `CEPH_ARGS` beat its file. There we refuse when both name monitors, a cluster or keys. Our first draft refused any shared option, which would have stopped harmless tuning. That check has a unit test, and has not run against Ceph.

## A command concludes nothing from silence

| Command | What it concluded | Now |
|---|---|---|
| `evict NAME` (L1202) | A silent server has no such client, so it evicted a dead mount's healthy successor | A name needs every shard's answer, in one term |
| `evict SESSION` (W1207) | A session that nobody knows is evicted | Refused |
| `clients` | The same as `evict NAME` | Says that some may be missing, and has `exact` in its JSON |
| `losses` (W1208) | A path that does not exist has lost nothing | If nothing is listed, the path must exist. The order matters, since a loss may be listed under a name that is gone |
| `rm --whole-volume` (W1206) | What it has not met is not there | It lists the volume again |
| `fsck` (W1211) | A usage that is wrong in another way in each pass is sound | Listed as unchecked, with status 3 |
| `fsck` (W1203) | A shard that a corrupt note of its log's end has stopped proves no damage | It is damage |
| `status` ([W109](bugs/W109-status-of-damaged-blocks.md)) | A block that nobody has read again is still damaged | A dated event |

`fsck` at first still dropped, without a word, whatever looked wrong in each pass and was not where that pass had met it. A file with a wrong link count that kept being renamed was then "sound". Listing all such as unchecked would fail a sound tree whose directories keep moving (W107). But a directory's inode names its parent, so `fsck` now looks there at once, and again for as long as it has moved. A file has no such pointer, so it is listed as unchecked, as is one with no name that keeps changing.

W1211 has a price: `fsck` on a farm at work will often exit with 3. We thought of passing a volume whose walk lies between its usage before and after. That hides any loss smaller than the writers' growth, which is the bug again.

We also read `caps`, `credential`, `down`, `drain`, `du`, `forget`, `gc`, `pin`, `quarantine`, `snapshot`, `upgrade`, `volume`, `warm` and `where`. Each fails or says so when it lacks an answer.
`fsck` at first still dropped a wrong link count whose directory or file changed between its passes, since on a busy farm nearly every pass has some. But those are other inodes each time. One that is wrong in every pass is now unchecked,
and so is one that is in a transaction each time. That made a sound directory which is always being renamed unchecked too (the case of W107), so the doubt stands only if its names still lead to it after the pass. A directory that fits into one excerpt is seen at one moment, so its wrong count is damage however busy it is.

## The others

- **W1212.** A suspended `adopt` woke and replaced what a second had made. It swaps the objects that it first read.
- **W1204.** A schedule took its deleted snapshot again, under the same name. The command refuses where the shard cannot remember the deletion.
- **P1107.** `monthly` is stored as the mean length of a month, and named by the calendar, so the format is unchanged. A server of 0.2.1 takes it for a period of 30.4 days. `1m` is refused as unclear.
- **S1205.** A directory that lacked an ACL passed for an unfinished copy, though a copy is born with its ACL.
- **H1209.** Listings on S3 had no retries, because we had turned the library's off for writes. They have a client of their own.
- **H1213.** `adopt` once ended with `SIGSEGV` in `pthread_detach`, which tokio's `shutdown_background` calls on threads that are just ending. None of our three calls is left. We could not repeat the crash, so it has no case.
