# A review of the changed tests, and of the proofs that no fix is possible

This is a review by somebody who had not written the changes. It covers what came after e4e4725c.

## The tests
A fault test keeps its limits, timing, workload and seed. A wrong one is replaced by one as strict, and a test of a setting that is now refused becomes a test of the refusal.
We read the changes of the Rust tests and of both judges, compared the cases function by function, and listed every Rust test whose name has gone. Of the unit tests inside source files we checked only that list. The cases' move (8a3bb85a) we only sampled.

### Weaker, and restored
| Test | What had been lost | Now |
|---|---|---|
| H31's `starved_mount_is_slow_to_take_its_invented_sizes_back` | It still failed, and gave way to a case that passes and starves nothing | It is back as an expected failure, with its load and limit: `starved_mount_is_slow_to_serve_the_reads_that_waited`. The new case stays too |
| `baton-check`, a ring's read after `EOPNOTSUPP` | Any such error was swallowed, so a mount that refused every ring would have passed | Only through `O_APPEND`, or through a descriptor that can be uncached while the process had a writable mapping (D19) |
| Both checks, a copy after `EPERM` | Any such error was swallowed | Only if the kernel's size grew during the call (D17) |
| The kernel's model | The moved start seeds weaken no search. But they showed that the 200 ordinary runs no longer caught `OldParentsAreNotLocked`: its first seed went from 56 at most to 693, and 4 of 1,000 show it | 1,000 runs, which also reach the two sabotages of seed 378 |
| `append_on_a_new_mount_overwrites_synced_appends` | It still passed if its mount did not start, which had been lawful in a container | That fails it |

### Weaker, and left so
| Test | What has been lost |
|---|---|
| `rm_can_look_at_a_file_with_kept_writes_before_it_removes_it` | Its successor gives `rm` no terminal and no `-i`. An ordinary user's plain `rm` at a terminal now fails there, and D30, which names `rm`, is not restated. But the old success took a wrong size, against D29, so the test cannot come back |
| `size_of_refused_writes_is_shown` | Its files end with a page, so a refused write into a partial last page is not tried. The old set-up fails where writes go through the page cache |
| `mapping_on_a_mount_that_is_frozen_with_its_deputy` | It is unchanged, and passes because a timer now wakes the deputy. It stood for a paused container, which is not mended and has no case now |
| `appends_that_overtook_a_lost_one_are_not_taken_for_stranded_records` | It went with the setting that it tested. Only random runs now show that such a log is not refused |

### They follow a restated promise
| Test | Promise |
|---|---|
| Those of unseen callers, users' mounts and `no_loop`, with the settings `pid` and `user` and the check's two seats. Each now runs with seen callers, has such a twin, or is refused in `callers/refusals.py`. No check under faults has an unseen caller any more | D10, D66 |
| The excuse of a `dirsync` mount in the check, and of its `stat` of a directory in the simulator. The check's at first applied without witnesses too, and no longer does. It covers every directory on the call's path, since a walk needs their attributes | D14 |
| `a_client_that_wants_no_early_answers_is_shown_nothing_that_is_not_stored` | D14 |
| Rings' writes that are made again after `EINTR`, whose bytes are judged as before | D19 |
| The lost lock's holders that open anew, which now also assert the refusal | D24 |
| `loose_mappings` under Linux 6.1 | D63, D64 |
| Takeovers while the data store refuses, in the simulator and in `damage.rs` | D15, D29 |

### As strict, or stricter
- **`killed_changes_that_have_reached_a_frozen_server`** waits until its server has stopped. That is its premise, and a change that is made before the kill is lawful. That this caused its one failure is likely, and not proven.
- **The tests of short names** went with short names. Each of their five sabotages is searched for with long ones.
- **Both judges** lost the excuses of K38, K43, W7, W42 and W71, and those of L69 and W22 are narrower. Their planted histories now demand a verdict.
- **`such_a_client_is_not_shown_a_directorys_early_times…`** has a new pause, which makes its loss certain. **The outages' cases** sleep past the lease where they waited for an invented size.
- **Three attacks and the fuzzer's story** ask twice, so that their transaction waits as before. **`requests_that_walk_a_crowd…`** needs 20 files for its 20 walks.
- **The seeds of H119 and W123** no longer take their old paths, and prove nothing. `removals.rs` does.
- **The simulator's traps and seeds** that failed while takeovers were being changed are as they were. The servers and the client were changed instead.
- **H115's case** holds its server at the probe, since there is no listing to hold it at.
- **`io/fuse/tests/kernel.rs`** no longer counts syncs among its requests, which are about names and attributes.
- **A cluster's time limit** is four times as long under emulation. It ends a hung test, and is no promise's bound.

## The proofs
An error or a wait counts as a fix, and code inside the kernel does not. *Refuted* means that a fix exists, and not that it is worth its price. None of these fixes was built, and what we say of Linux is by reading or from memory.

| Id | Verdict | Why, and the fix |
|---|---|---|
| K11 | Refuted | Direct handles end it, and D19 lets their rings be refused. A mount that may not use io_uring does just that. To serve rings instead is a choice |
| L12 | Refuted | Fail every racing write of a ring through `O_APPEND`. D19 asks for that, since it cannot be placed for certain. After `EOPNOTSUPP` libuv uses a thread, so Node.js keeps its logs |
| W4 | Refuted for ordinary calls | The proof says that no call can be begun again, and that an offset set from outside comes too early or too late. `io/fuse/src/restart.rs` now stops a thread on its way out of a call, where the offset can be set. A thread with another tracer would get an error. The `sendfile` that misses a running append could wait at the gate |
| K24 | Refuted while the deputy runs | A TTL of zero ends it, as its file says. More cheaply: give a TTL only to an answer that repeats what the kernel has, and have the deputy send notices when the lease lapses. To void such an answer changes no mode. It costs a request for each new inode and each change |
| K36 | Refuted, at a high price | Let one mount at a time own a directory's lock, and the others hold it in their kernels from before `OPENDIR` is answered. No two programs then have it. But waiters must be polled for, `LOCK_NB` fails with no holder, and each `opendir` pays |
| L70 | Refuted | A count that is a second old turns doubt into a loss, and root can refresh it (`vm.stat_refresh`). The rest goes if a mount in a container refuses shared writable mappings before Linux 6.16 |
| L48 | Refuted on one machine | For another `/run`, its file names two fixes and says that it has no proof. At another path, the process still has the lost lock's descriptor, which is all that L9 goes by. The second mount could read the first's notes, and ask the servers about its lease |
| W22 | Stands for mappings | For `sendfile` and its like, a gate that is always shut is a fix, at a hundred times the cost of a cached read |
| W90 | Stands if nothing survives | For mappings after `umount -f`, its file names a fix |
| K37, W3 | Have a gap | Both assume that the size must rise, or the gate open, while an unknown thread is inside the call. The mount could first wait until no thread's stack shows it there, as it does for L70. That is a look at all threads for each growth, and a running thread's stack is not reliable |
| W108 | Has a gap | A request is sent: `fuse_reconfigure` syncs the file system, and we hear every sync. Linux ignores the answer, but the caller's options can be read then, and its result changed as in `restart.rs` |
| W9 | Stands | `getcwd` cannot wait, and its only error says that the directory is gone |
| L14 | Stands | Only to refuse all shared writable mappings would end it, against D64 |
| L9 | Stands | The daemon and a new job look alike, and D24 lets the job run |
| L5, S10 | Stand | Each has two histories that no server can tell apart, and D54 forbids the wait |
| L19 | Stands | But the window is a quarter of a second only while the anchor can be written. It lasts as long as the data store is away |
| W106 | Stands | Chance or the clock could make it rare, and nothing can rule it out |
| L6 | Stands | B9 and D52 cannot both be kept, and B9 comes first |

## The second review of the proofs
The verdicts above were answered by fixes and by new proofs. Somebody who wrote neither attacked each fix with other instances of its kind, and tried to refute each proof.
This time a refutation had to be a fix that gives no wrong answer itself, breaks no other promise, guesses nothing from a timer or a stack, keeps a cache, and needs no code in the kernel.
We judged the proofs by reading. We did not repeat their authors' experiments.

### The fixes
| Id | Attack | Result |
|---|---|---|
| L204 | 64 writes over stores on a full store, with `ring_pages`: plain, synchronous, by io_uring and `sendfile`, appending, beside another mount's reader, and of 100 bytes to 100 pages | 47 lost stores before the fix, and none after it. A synchronous write that fails may now be made later |
| K11 | Five kinds of reader follow a counter that their mount writes, beside another mount's writes | Three went back before the fix, and none after it. But the writer made 99 to 141 writes in 20 s, where it had made 673 and 756, so it was also tried less |
| The same | 60 ways to lose a setuid bit or capabilities, against a tmpfs | **The fix broke six (W216):** a user's cached write kept the bit. 7ed7306f mends that |
| The same | A recorded history with `ring_pages`, seed 12005 | **The fix made a read and an append wait 120 s for each other (H208).** 69aaaa60 mends that |
| W4 | 4,320 racing appends: synchronous, direct, by `fcntl`, in vectors, under timers and `SIGSTOP`, on both kinds of handle. Then 120 killed appenders | No offset was wrong, no count short, and no process stuck |
| W214 | 96 mappings that wait for a frozen mount: private, closed, touched before, beside `O_APPEND` | All had every byte |
| H207 | 80 files whose doubts come and go, 20 of them for good | No read of those 20 passed |
| W108 | 14 remounts, bind mounts among them | Each did what it said, or failed |
| W203, W213 | The instances by which we had found that their remainders were not listed | Both get an error |
| L70 | None of our own. Its five cases pass under old kernels | Sound by reading |
| W3 | None: no test can stop a thread there | Sound by reading. A traced thread's first copy can now get `EPERM` though it did not wait, which is a little more than D17 allows |

### The proofs
| Id | Verdict | Why the first review's fix is none |
|---|---|---|
| L12 | Stands | To refuse every racing append of a ring fails 10% to 61% of them, against D34 |
| W4, for rings and traced threads | Stands | Only a tracer can stop a thread between Linux's store of the offset and its program's look |
| K24 | Stands | A notice from the deputy can have a call judged by an older mode, and does nothing while no task runs |
| K36 | Stands | Three histories look alike to each kernel, so one of them gets a wrong answer |
| L48, at another path | Stands | The second mount would fail calls because another client has expired. The write itself breaks no promise |
| W22, for `sendfile` | Stands | A gate that is always shut is a mount without a cache |
| K37 | Stands | No stack shows a running thread, and a wait for a starved one has no bound |
| W214, with no request | Stands | Any greater size is shown by calls that pass no gate, and then goes back |
| W108, without a helper | Stands | The remount of a read-only mount sends nothing |
| W90, after `umount -f` | Stands, untried | A kept handle would refuse leases and invent events in plain use. That is argued, and nobody has built it |
| K10, in a page that another process has fetched | Stands | Neither the mapping nor the fault sends a request |
| K11 and L204, for a write from its own page and for a killed writer | Stand | The first can only be answered or failed, and the second's bytes never reach us |
| K11, for the page at which a write is blocked | Stands, **but is a guess** | A stack there turns doubt into success, against the rule. The other answers are a deadlock, or `SIGBUS` in plain use |
| W203, for a rewound listing | Refuted, and since [fixed](bugs/W202-kernel-acts-on-what-it-found.md#what-is-left) | To store each `rmdir` before answering would end it. The gate on reads does so for less |
