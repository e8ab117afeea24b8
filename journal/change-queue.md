# One queue of buffered changes

**This work is complete enough to use with `-o buffer_names`, but it has not been through the independent check.** The last two sections
say what has been tested and what is left.

## The problem
[The first design](buffered-names.md) buffered creates, and the attributes of open files. Real programs do more. `rsync` closes a file,
sets its times and mode, and renames it; every tree needs `mkdir`; `rm -rf` only removes. Each of those waited for a commit, so
`rsync -a /usr/include` took 134 s with default options, and the option helped only `tar` and `cp`.

## Options
| | Why, or why not |
|---|---|
| A request for each change, sent at once, with rules for which may overtake which | This was the first design. Each new kind of change needs new rules, and each file costs a hold, a flush and a release |
| A queue for each delegated directory | A rename, a link or an `rmdir` joins two queues, and a crash could keep a later change and lose an earlier one |
| **One queue for the client, one batch in flight** (kept) | The shards always have a prefix of what the client did. A slow upload or shard delays all that is behind it |

Only the last was built. Its one rule gives the promises that we needed: data is stored before the rename that publishes it, a directory
before its files, and a failure drops everything behind it. A batch is one request with one completion record. The shard makes as many of
its changes as it can in one turn and says how many, so moves, cold pages and the turn's budget need no cases of their own.

- **A delegation covers a home,** the files born there as well as the names. So a small file needs no hold, and its blocks are protected
  from the collector by the directory's hold. A file takes a hold of its own if it passes 16 MiB, is locked or truncated, or is wanted elsewhere.
- **A new directory inherits** its parent's token and inode numbers, so it is usable before any shard knows of it. Serials of subdirectories
  are reserved 1,024 at a time, and the unused ones are given back, because large serials make ids longer and trees shallower.
- **A rival recalls before it looks.** With only creates buffered, a refusal was always right. Now `EEXIST` may be wrong until the recall.
- **A shared directory is never delegated.** A client asks only after eight changes in a row whose outcome its cache could tell, and
  nobody may cache an absent name in a directory that many are filling.

## What went wrong
- Blocks were first numbered for each file. Files now share a token, and the block cache goes by the block's id alone, so the simulator's
  auditor read one file's bytes in another.
- A client that had a new directory's id by some other way than its path, as a file handle allows, was told that the directory did not
  exist. The shard now looks for a delegation above the id that could hide its `mkdir`.
- **A directory could move before its `mkdir` had been made.** Its birthplace's shard then declined the batch, and the client sent the
  `mkdir` again as a plain request, which drew another id. What the client had put in the directory was lost with no fault to excuse it.
  Two of 2,500 random runs failed, both with such a move. An exporter now waits while a delegation above the directory could still make
  it, and a client never sends a buffered create as a plain request.
- We feared that a gateway's server would delete a block that was uploaded before any shard knew of its file. It does not, because the
  collector also respects a hold with the block's token on any directory above the file. That too needs the directory to stay where it is.

### The checker of names did not finish
Every change that might have been lost was a separate choice, and could be placed at any later time. The first remedy put such a change
off until something depended on it. That rejected five of 500 histories until it was widened, and still did not finish on one seed in about
a thousand. In the seed that we studied, 23 of 426 steps were optional, and the search had passed 300,000 states when we stopped it. We
suspected a wrong history, but it was right: whether a removal or a rename had freed a name at 0.65 s showed only in the audit at 11.8 s.

The checker now uses the queue's own rule. If a client dropped nothing between two of its changes, the later is made only after the
earlier. So a change that was seen or synced proves all that were ahead of it, and the search only chooses where each queue was cut.
The rule only removes orders, so the checker accepts nothing that it would reject without it, and it now catches a gap in a queue. The count
of drops comes from the client, but a client that lies gains no more than the faults in the history allow anyway.

The search is polynomial in the length of a queue, but still exponential in the number of cuts and of overlapping calls. After a million
states it fails the seed. No seed has reached that.

### `rm -rf` was slower than without the queue
It took 44.7 s until the shard stopped counting a change that had waited for a revocation as a sign of several changers, and then 28 s,
against 23 s with default options. Counting the requests for a copy of `/usr/include` (8,794 names, 826 directories) explained the rest.
Another mount had just read the new tree, and so had recalled its delegations one by one. Each recall doubled the run of changes after
which the client asks again, up to the limit of 4,096. Recalls with no change between them now count as one.

| Requests for `rm -rf` | Before | After |
|---|---|---|
| Removals that waited | 4,095 | 15 |
| Delegations asked for | 220 | 827 |
| Batches | 45 | 174 |

## Measured
    PYTHON=... ONLY="python usd rsync bigdir" scripts/bench --on rados --tls on --mounts 2 --mount-options buffer_names everyday

One run of a debug build, on a machine that others were loading, in seconds. The old times are of `cb817b4` with default options.

| | Old | With the queue | `sync -f` afterwards |
|---|---|---|---|
| `rsync` | 134 | 5.6 | 0.01 |
| `venv_copy` | 87 | 3.6 | 0.01 |
| `usd_publish` | 9.5 | 0.43 | 0.05 |
| `bigdir_create` | 31 | 1.6 | 0.13 |
| `bigdir_rm` | 22 | 1.0 | 0.12 |
| `rm_rf` | 23 | 4.7 | 0.01 |

`rm_rf` is from a later run with `ONLY=rsync`, at low priority and a load of about 40 on 32 cores, in which `rsync` took 8.5 s. The other rows
were measured before the fixes for moves and for `rm -rf`. The old times were not taken in turn with these, so the ratios are rough.

## What has been tested
| | Result |
|---|---|
| `cargo run -p baton-sim -- --buffer-names --seeds 2500`, and `--from 4500 --seeds 1500` | None failed |
| `cargo run -p baton-sim -- --seeds 1500` | None failed |
| `cargo test -p baton-sim --test stories`, and the tests of the protocol and of the client's and shard's cores | Pass |
| `cargo test -p baton-testing --test posix -- buffer random_calls_on_two`, which includes `pjdfstest` with the option | Pass |

The newest stories, for the move, the collector, a refusing store, the recalls and a gap in a queue, each fail without the code that they test.
The second range of seeds, the whole suite of stories and the tests with mounts ran before the check for an unmade directory was moved,
unchanged, into the exporter.

## What is left
- **The independent check has not run with the queue,** nor has the rest of `make test`. The option must stay off by default until they pass.
  The last real bug showed in only two of 2,500 seeds, so a much longer campaign is needed too.
- **The changes to the simulator's checkers need a second reader:** `check/names`, `check/vouchers.rs` and `History::may_be_buffered`.
  The checker of names excuses reads that a buffered change may bear on, and that now includes every `ENOTEMPTY` while a change is in doubt.
- **`rm_rf` is about five times as fast, and the aim is ten.** It waits for one commit in each directory, to get the delegation. Asking for
  the subdirectories' delegations ahead of time should hide that, but has not been tried. With 5 ms more on each round trip, those 827 waits
  alone would add 4 s, so the aim for slow networks is probably missed too.
- The run that a client needs before it asks for a delegation shrinks only when it gets one, and not with time.
- Nothing has been run through gateways or measured with witnesses, with added delay or in a release build. No test of its own shows that
  a reply waits for the store after a batch has changed a file's contents.
- `docs/benchmarks.md` and `docs/testing.md` still give the figures of the first design.
