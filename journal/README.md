# The journal

One entry for each decision: the problem, what we tried with its numbers, and our wrong guesses. Where an entry says *the starting design*, it means
the paper design that we were given, which had the five promises, shards with a log each, and a handoff kept safe by nine rules for clients.

An entry tells what was so when it was written, and older entries use older names: a *licence* is now a delegation, a *birth* a buffered create, a *prod* a flush request,
*cargo* a subtree's state, and *strays* are unnotified writers. [ARCHITECTURE.md](../ARCHITECTURE.md) and the pages in `docs/` say what is true now.

[bugs/](bugs) has one file for each bug: how it showed, its cause, its fix, what that cost, and its tests. Made one by one, [the fixes](cost-of-the-fixes.md) had a render task wait about seven times as long.

## The core
| | |
|---|---|
| [Identity](identity.md) | Ids are paths in the birth tree, so routing needs no I/O and a rename moves nothing |
| [Marks](marks.md) | The shard records a lost write for its machine, and `baton run` |
| [Lost locks](lost-locks.md) | One rule, on all mounts of a machine |
| [Keepers](keepers.md) | Why an answer waits for three syncs of three, and the design that lost |
| [The log's interface](log-interface.md) | Two logs behind one shard, and what must wait for the drain |
| [The keeper's process](keeper-process.md) | Its credential, its commands, and who may found keepers |
| [Keepers by default](keepers-by-default.md) | What `up`, `format` and `upgrade` do, and the cases that assumed a log of objects |
| [No clients before keepers](no-clients-before-keepers.md) | Why a new file system waits for them |
| [Keepers under load](keepers-as-the-default.md) | Slow members, appends that overlap, and what the simulator found |
| [The log and pages](log-and-pages.md) | Edits say what a key now is; fences are never trimmed |
| [Leases](leases.md) | Capabilities, holds, and how long a lease should be |
| [Tethers](tethers.md) | Pages that take longer to drop than a read lease |
| [Timers](timers.md) | Every wait that ends by a timer, and what it then answers |
| [Knowing callers before the handshake](knowing-callers-before-the-handshake.md) | How a full server lets mounts with claims in |
| [Expiry](expiry.md) | Why nothing that an expired client began takes effect, wherever it was waiting |
| [Old nodes](old-nodes.md) | Telling what came before an expiry, and who has been killed, without watching threads |
| [Lost writes](lost-writes.md) | Which calls report a loss, and for how long |
| [A review of replaced tests](review-of-replaced-tests.md) | Which were as strict as before, and which were not |
| [Storing every answer](stored-answers.md) | Why witnesses and buffered names went, and what that cost |
| [Doubt and success](doubt-and-success.md) | Where a timer, a dropped error or silence passed for proof |
| [A review of loosened tests](review-of-loosened-tests.md) | A verdict on each, and on the judges' standing excuses |
| [Where the documents disagreed](contradictions.md) | How each contradiction was settled, and six limits that are bugs |
| [The last check of each promise](last-check-of-each-promise.md) | Which promises a record under faults has covered, and which it has not |
| [Placing writes](placing-writes.md) | Why a ring's racing write once returned its count, and what may authorise an overwrite |
| [Kept writes](kept-writes.md) | Why a full store drops nothing, how truncates and removals overtake what is kept, and how a loss ends |
| [Reading while the log is refused](stored-reads.md) | Why a shard looks back past its unstored edits, who serves a subtree whose move has stopped, and why a refusal is paid for once |
| [The handoff](handoff.md) | A move that waits for no client, and what a review found in it |
| [Moving under load](moving-under-load.md) | Where a busy subtree's pause goes |
| [Takeover](takeover.md) | Who takes a dead server's shard; resignation; overload |
| [Overload](overload.md) | A server that says that it is behind, and clients that then wait |
| [Warm takeovers](warm-takeovers.md) | Reclaiming a cache in one request |
| [Forgetting a server](forgetting-a-server.md) | Why its shard stays |
| [A dead server](dead-server.md) | Why a successor still waits out the read lease |
| [The time bound](time-bound.md) | The timers that made calls late, and that we had blamed on load |
| [Where a rename's time goes](slow-renames.md) | The queue for Linux's rename lock, and the names that were not worth caching |
| [A slow failover](slow-failover.md) | The search for one `fsync` of 5.2 s, and a frozen client in a shared dialer |
| [Bounded work](bounded-work.md) | A budget for every turn, a limit for every record, and truncating ten million extents at once |
| [Flow control](flow-control.md) | Windows in bytes, and requests that wait outside them |
| [Waiting without holding](waiting.md) | The queue for locks, recalls inside transactions, and very deep trees |
| [Crowds](crowds.md) | Why a writer waited seconds for 4,300 healthy readers |
| [Records of losses](records-of-losses.md) | Naming the files that a dead mount may have lost |
| [Promises that had drifted](promises-that-had-drifted.md) | Four that the manual had narrowed, and which could be kept |
| [Levels](levels.md) | Freezing the stored format, raising a cluster's level, and negotiating the wire |
| [A rolling upgrade](rolling-upgrade.md) | A farm that upgrades while it renders |
| [Snapshots](snapshots.md) | Versions in a directory's own pages, and one cut across all shards |
| [Stripes](stripes.md) | One directory on several shards, and seven designs that lost |
| [Events](events.md) | Who did that, what is new, and slowing a client |
| [Copies](copies.md) | `clone` and `cp` without the bytes, and why no block is shared |
| [Mirrors](mirrors.md) | Finding what has changed between two snapshots, and a copy that stands alone |
| [Mirrors that are whole](whole-mirrors.md) | Success as a fact about the target, and knowing where a mirror has been |
| [The balancer](balancer.md) | Three policies, why the reluctant one stayed, and placing shots before they are hot |
| [The client's layers](client-layers.md) | How its circles of imports ended, and why the mount did not shrink |
| [The shard's components](shard-components.md) | Taking one large struct apart, and showing that nothing changed |

## The edges
| | |
|---|---|
| [The store](store.md) | One small contract on a directory, RADOS and S3 |
| [Replacing a mount](replacing-a-mount.md) | Why a second mount on top could not do, and how one connection passes to another process |
| [The last stores](last-stores.md) | A file that was only read survives its mount's crash |
| [Installing](installing.md) | Default ports, and a role that only looks |
| [A store that says no](full-store.md) | Reserves, ballast and pacing; what a shard can serve without its log |
| [A frozen store daemon](frozen-store-daemon.md) | Stalling few shards rather than all |
| [Hedging](hedging.md) | Going round that daemon, and what Ceph leaves no way round |
| [The client](client.md) | What is in the state machine, and who holds its lock |
| [FUSE](fuse.md) | The kernel as one more cache under the lease, and its directory locks |
| [Sync on old kernels](sync-on-old-kernels.md) | One dirty page on the loop device, and the races around it |
| [Name timeouts](name-timeouts.md) | Why the kernel keeps a name for only 0.25 s, and what that costs |
| [Long names](long-names.md) | Names that last until they are revoked, with the directory's attributes as the lease check |
| [Names without watching threads](late-threads.md) | Timeouts only under the directory's lock, one gate for all names, and calls that the mount makes on itself |
| [A file's size](file-size.md) | Five ways for the kernel to keep an old end of file |
| [Mapped pages](mapped-pages.md) | Finding the stores in a page exactly and in bounded memory, and what Linux 6.1 adds to that |
| [Stores in order](stores-in-order.md) | Committing a mapping's stores before another mount's write, without a deadlock on the page's lock |
| [Late sizes](late-sizes.md) | Proving that the kernel has taken an answer in, and telling a rollback from a truncate, without watching threads |
| [Old sizes](old-sizes.md) | The calls that Linux answers without asking us, and the requests that hide what they mean |
| [Seen callers](seen-callers.md) | Why a mount demands root and refuses callers from outside, long names only, and the side door |
| [A gate on reads](read-gate.md) | Holding the calls that ask nothing, in place of invented sizes |
| [io_uring's position](ring-positions.md) | Which handles use the page cache, and the stall that made that look hopeless |
| [Cached writes](cached-writes.md) | Hearing of a write before Linux copies it |
| [Direct writes](direct-writes.md) | Why no write goes through the page cache, and what that costs |
| [Retrying a page](page-retries.md) | A read that races with a truncate asks again |
| [Timeouts of attributes](attribute-timeouts.md) | Four rules, and the requests that each costs |
| [Three rules for the tools](rules-for-the-tools.md) | Silence, leases and `conf` files |
| [Volumes](volumes.md) | Usage, quotas and the scope of a credential |
| [`.snapshot`](snapshot-directory.md) | Showing snapshots in a mount |
| [Security](security.md) | Mutual TLS with no extra step |
| [Permissions](permissions.md) | Checking modes without knowing who asks, and a signed permit in place of a logged open |
| [Gateways](gateways.md) | Blocks that cannot be forged, mounts without keys, and telling a failed gateway from a slow store |
| [Busy gateways](busy-gateways.md) | A slow store costs only time, and a limit on uncommitted blocks that stops no honest writer |
| [Hostile clients](hostile-clients.md) | Evicting a writer that will not flush without harming one that cannot, shares by credential, what a flood costs others, and one bound on memory |
| [Damage](damage.md) | Telling a lost object from an absent one, and a copy from the original |
| [Quarantine](quarantine.md) | Work that kills one server does not kill the next |
| [Operators' tools](operator-tools.md) | An online `fsck`, and fuzzing behind the checksum |
| [Alerts, the web page and recipes](operators.md) | What trying them showed |
| [One program](one-program.md) | Why `cargo install` builds what `make` does |

## Speed
| | |
|---|---|
| [Where the time goes](where-the-time-goes.md) | The night at full size, beside its limit, before and after each large change |
| [A wave on separate machines](wave-on-machines.md) | What smaller reads gain and cost where packets and round trips have a price |
| [Directories that everybody reads](read-hot-directories.md) | What a crowd cost its shard, and leases that lapse between bursts |
| [Slow machines](slow-machines.md) | Steering work away from them, cold lookups, and the pause of a move |
| [Hop by hop](hops.md) | Where a change and a task wait, and how near the floor they are |
| [The read path](read-path.md) | A directory's times on demand, and the requests that truth needs |
| [First writes](first-writes.md) | What a new file waits for |
| [The kernel's read-ahead](kernel-read-ahead.md) | Declining what Linux guesses around a fault, and why that is out again |
| [The order of reads](order-of-reads.md) | How a tile passes a stream |
| [Guesses in a crowd](guesses-in-a-crowd.md) | Why gateways sent ten times what tasks read |
| [Parts of blocks](parts-of-blocks.md) | Proofs of any KiB, and who decides whether a read gets more than it needs |
| [The shard's thread](shard-thread.md) | What it spends on a task, and on a cold lookup |
| [The benchmark](benchmark.md) | Measuring without fooling ourselves |
| [An ordinary user](ordinary-user.md) | What measuring as root had hidden, and a root inode that nobody sees |
| [The night](night-speed.md) | Where a render task's wait goes, and each attempt on it |
| [Overlapping appends](pipelined-log.md) | Less waiting for the log, for more of the store's CPU |
| [Log segments](log-segments.md) | A third of the store's work was deleting log records |
| [Listings](lean-listings.md) | How much data one should carry |
| [A shard's cost](shard-cost.md) | Microseconds and bytes in the core |
| [Buffered names](buffered-names.md) | Creates that do not wait, for `tar` |
| [Witnesses](witnesses.md) | Answering a change once two other servers hold it, ahead of the store |
| [Deposits](deposits.md) | Why a successor that is cut off from its witnesses asks the store, and not a majority |
| [Separate machines](scale.md) | What broke with 4,300 clients on a network |
| [The options together](second-round-figures.md) | Every run of the night and of everyday work against `cb817b4`, and what is still slow |
| [The price of the fixes](price-of-the-fixes.md) | The night before and after the mount stopped guessing, with gateways and without |
| [A request's cost](request-cost.md) | Polling, and serving a call on its caller's core |
| [Copying trees](copying-trees.md) | The new defaults, and buffered unlinks and renames |
| [Followed logs](tailed-logs.md) | A commit for each page, and not for each line |
| [Shown sizes](shown-sizes.md) | A writer's `fstat` without a commit |
| [The end beside the append](end-beside-the-append.md) | One round less for each sync |
| [Packs](packs.md) | Whole trees in one reply, and quiet directories from gateways |
| [Cold mounts](cold-mounts.md) | What to fetch ahead, and what pays for it |
| [Hot blocks](hot-blocks.md) | Spreading one over all gateways |
| [Spreading by load](spreading-by-load.md) | Hints from gateways, and the pace of whole blocks |
| [Socket threads](socket-threads.md) | Two ways to take sockets off a shard's thread |
| [Waves of handshakes](handshake-waves.md) | Why thousands of callers kept each other out |
| [Idle mounts](idle-mounts.md) | What woke them |
| [Writing trees](fewer-waits-for-writers.md) | Buffered `mkdir`, and changes that travel in groups |
| [The output step](output-step.md) | What a task's writes still wait for |
| [The cold night](cold-night.md) | Its requests by kind, and what each costs |
| [A task's round trips](round-trips-of-a-task.md) | Which of its thirty requests could go |
| [The rest of a task](rest-of-a-task.md) | Why software took 8 requests, and what a job's one thread can be spared |
| [Packets](packets.md) | Where a full night's go, and sending fewer |
| [Everyday requests](everyday-requests.md) | What `ls -l`, `rsync` and long reads asked for needlessly |
| [A smaller mount](smaller-mount.md) | What was deleted, and bounding its threads |
| Earlier figures | Every run [on one machine](figures-on-one-machine.md), [on many](figures-on-many-machines.md), and [of the three failures of scale](figures-of-the-three-failures.md) |

## Size
| | |
|---|---|
| [Full size](full-size.md) | Every run with 4,300 clients, and on two billion files |
| [Cold lookups](cold-lookups.md) | Requests that are not in memory, and a move after a crawler |
| [Packed pages](packed-pages.md) | A ninth of the bytes for each file |
| [Heads created whole](heads-created-whole.md) | One request to read or create a directory |
| [Filling](filling.md) | Making two billion files |
| [`fsck`](fsck-in-bounded-memory.md) | Checking them in bounded memory |
| [The sweep](sweep.md) | Finding garbage without listing the store each day |
| [Import](import.md) | Bringing trees in, counting and removing them |

## Evidence
| | |
|---|---|
| [The model](model.md) | Every order of events in a small handoff |
| [The model of witnesses](witness-model.md) | Nine rules for answering a change before the store has it, and three that were not needed |
| [The simulator](simulator.md) | The real cores under seeded faults |
| [The independent check](independent-check.md) | Judging what real clients saw, without a search |
| [Reading](reading.md) | Bugs that the tests had not met, and why not |
| [The rules, reviewed](review-of-the-rules.md) | Which changed tests were weaker, and which proofs stand |
| [The rules, checked](check-of-the-rules.md) | Plain use and ordinary faults against the new mount |
| [The rules, measured](ending-the-bugs-by-rules.md) | What they cost and gained, and what is left |
| [The fast path, checked](check-of-the-fast-path.md) | Recorded histories, attacks and a review of the changed tests |
| [The fast path, measured](figures-of-the-fast-path.md) | Every run beside the peers, and each miss |
| [Release 0.2.0, checked](check-of-the-release.md) | Snapshots and imports under faults, and the changed tests |
| [Release 0.2.0, measured](figures-of-the-release.md) | Crowds, and a night in a volume |
| [The manual's figures](figures-of-the-manual.md) | Every run behind them, and a comparison that a busy host spoiled |
| [Release 0.2.1, checked](check-of-the-round.md) | Every run, and what it found |
| [The known losses, ended by rules](ending-the-known-losses.md) | What was checked on the way to 0.3.0, what failed, and what is left |
| [The tests at level 18, reviewed](review-of-tests-at-level-18.md) | A verdict on each changed test, and five finds by reading |
| [The last tests, reviewed](review-of-the-last-tests.md) | A verdict on each changed test, and a loss beside an earlier build |
| [The checks at level 18](checks-at-level-18.md) | Their results, and the unsteady tests |
| [The state at the end](state-at-the-end.md) | What has been checked of 0.3.0 since its last change, and what is left |
| [The last independent check](last-independent-check.md) | The promises listed anew, and two records judged against them |
| [The last checks](last-checks.md) | Every round of `baton-check`, and the cause of each failure |
| [The last runs of the black box](last-runs-of-the-black-box.md) | Every round, four gaps in its judge, and the failures that stay |
| [Cases that decide](cases-that-decide.md) | Labels by promise, and cases that always fail or always pass |
| [The audit of the promises](audit-of-the-promises.md) | How their list came about, and which were withdrawn |
| [The tests with keepers, reviewed](review-of-tests-with-keepers.md) | A verdict on each test that changed when keepers became the default |
| [The checks with keepers](checks-with-keepers.md) | Four unsteady tests, and what the black box still condemns |
| [Cuts of power](power-cuts.md) | Keepers on separate machines that lose what was not synced |
| [The cost of 0.4.0](cost-of-0.4.0.md) | The render night and `flock`, against 0.3.0 |
| [The figures after the wave](figures-after-the-wave.md) | The cold night and one stream, against 0.3.0 and the peers |
| [The state of 0.4.0](state-of-0.4.0.md) | What has been checked, which tests changed, and what is left |
| [The state after the wave](state-after-the-wave.md) | The same, after the work on speed |
| [The tests of 0.4.0, reviewed](review-of-tests-for-0.4.0.md) | Which changed tests and promises are weaker, and what was put back |
| [The tests of 0.3.0, reviewed](review-of-tests-for-0.3.0.md) | Which changed tests are as strict, and which are not |
| [The runs of the checks](runs-of-the-checks.md) | What each found |
| [The test runner](test-runner.md) | One scheduler for every test, and what each group costs |
| [A manual by task](manual-by-task.md) | Generated references, and what a first deployment found |
| [A shorter manual](shorter-manual.md) | Where 20,000 words went |
| [Slow starts](slow-starts.md) | Where the time of a start under emulation went |
| [The changes up to format 12](changes-up-to-format-12.md) | What was mended, one bug at a time |

See also [a short campaign](short-campaign.md), [what exact times of directories cost](cost-of-exact-times.md), [the review of the concessions](review-of-the-concessions.md) and [the finds whose reports are lost](lost-reports.md).
