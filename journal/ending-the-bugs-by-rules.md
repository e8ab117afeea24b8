# Ending the bugs by rules: what it cost and gained, and what is left

## The problem
Fixing bugs one at a time took their list from 81 to 94, and made a render task seven times as slow. So five rules were to end most of the 32 losses and wrong answers, and delete what they replaced:
[seen callers](seen-callers.md), no writable mappings before Linux 6.6, [a gate on reads](read-gate.md), [failing in doubt](ring-positions.md), and [no service without proof of the store](bugs/L5-drill-joins-production.md).

## Speed
On an idle machine with 32 cores, old and new in turn, with a new seed for each night. No run had a wrong answer or an unfinished task.

    scripts/bench --on rados --tls on night --tasks-per-second 10 --seconds 30 --moves-per-minute 20

| | `e4e4725c` | `35a1f0f7` | `e4e4725c` again | `7c45244a` |
|---|---|---|---|---|
| Task wait p99, ms | 700, 913, 868 | 324, 287, 332 | 717, 770, 832 | 377, 416, 320 |
| p50 | 387, 481, 453 | 120, 119, 123 | 442, 399, 426 | 136, 129, 121 |
| FUSE requests for a task | 2,931 to 2,949 | 405 to 410 | 2,928 to 2,931 | 402 to 410 |
| Longest `fsync` | 21, 29, 32 | 26, 31, 23 | 25, 25, 25 | 26, 29, 27 |
| Longest publish | 74, 88, 89 | 74, 68, 74 | 77, 82, 81 | 84, 73, 79 |

We put the gain down to long names, by the count of requests, but did not run that change alone. The later p99 is higher in two runs of three. The two were on different machines of one kind, and we have not looked further.
The night was not run with the handles of Linux 6.18, which cost more, nor beside a peer.

    scripts/bench --mounts 0 fanout --clients 4300 --seconds 12

| Writer's longest wait, ms | |
|---|---|
| `e4e4725c` | 7,460, 10,779, 3,078, 13,340, 5,908 |
| `04496433`, in turn with those | 199, 164, 261, 262, 242 |
| `7c45244a` | 229, 183, 225, 200, 156, 243 |
| The same with `--frozen-percent 1` | 2,026, 2,113, 2,073 |

On four cores of a machine at a load of 70 to 155 it was [365 to 1,098](crowds.md).

## Size
The mount's three crates went from 20,767 lines to 20,542, where the plan had about 17,000. Refusing unseen callers took about 930 away. The gate cost nearly all that invented sizes had, and rings, renames and L48 added the rest.

## The simulator
At `d178492d`, whose cores are those of `7c45244a`, 10,000 new seeds passed (1,000 from 31,000,000 and 9,000 from 33,000,000), and 7,000 with `--buffer-names` (1,000 from 32,000,000 and 6,000 from 34,000,000).

## Wrong guesses
- We took Linux 7.3 to have the fault of L201. It has not, so a test on it shows nothing without `-o ring_pages`, and the real 6.18 runs only emulated.
- We took the rules to be nearly free of new bugs. The gate switched `ETXTBSY` off (W213, mended) and left faults out ([W214](bugs/W214-mapping-beyond-an-old-size.md)), the side door deadlocked behind `syncfs` on Linux 6.1 (mended), and the page cache brought K11 and [L204](bugs/L204-failed-write-takes-stores.md) to new kernels.
- W213 was first listed as a harmless difference. An older descriptor could change a running program. The mount now refuses the `execve` if `/proc` shows a descriptor that can write; its own handles are no proof, since a release comes after its `close`. A writer that only has a mapping left is not seen.

## What is left, in the order in which we would take it
| Id | Why it is still open |
|---|---|
| L204 | Found after the last change of code. Its file has three fixes to try |
| K11 on kernels like 6.18 | Only a direct handle avoids it, and that refuses rings. It broke two of five recorded histories with `ring_pages`, and L204 has the same root, so the choice of handles should be weighed again |
| W214, W215 | The gate holds up no fault, and can give no `ESTALE` |
| L70, and W90 after `umount -f` | Narrowed. A fix may exist, at a price that their files give |
| L12, W4, K24, K36, and W22 for `sendfile` | [The review](review-of-the-rules.md) found a fix at a price for each, by reasoning. None was built |
| K37, W3, W108 | Their proofs have gaps |

The side door waits behind a running sync wherever it is still used, and we have not shown that no sync can be waiting for one of those uses.

## The second pass
That table is as the first pass left it. L204, K11, L70, W3, W4, W214 and W215 were then fixed as far as Linux allows, and [a second review](review-of-the-rules.md) let the proofs for the rest stand. The speed work began after that.
Two of the aims are still missed:

- **The mount is larger than it began:** 22,426 lines, against 20,767. [Hearing of cached writes](cached-writes.md), the gates of single files, the offsets of appends and [the queues of cores](request-cost.md) each added a mechanism, and little was deleted for them.
- **[W217](check-of-the-fast-path.md#w217-a-read-goes-back-after-an-outage) is a wrong answer that can be fixed.** It was found after the last change of code, and comes before any more speed work.

One remainder of K11 rests on a guess from a stack, and that of W90 on an argument that nobody has tried.
