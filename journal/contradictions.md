# Where the documents disagreed

An independent reading of becbc95f found 33 contradictions (C), 12 places that weakened the brief (X), and 21 promises that had been weakened in silence (V).
We settled each by reading the documents of 5cc7a219. The stronger promise stands, and what falls short of it is a bug. [Promises](audit-of-the-promises.md#what-no-system-could-keep) gives the reason where it cannot be kept.

| Rows | Subject | Outcome |
|---|---|---|
| C8 to C10, X9, V13, V14, V16 | Answered names could be lost or missed | Mended: witnesses and buffered names are gone |
| C1, C2 | What a snapshot has, and whom it delays | Mended (U11, H221). W445 is left |
| C3, C6, C23, C24, V15, V19 to V21 | Counts of snapshots, a gateway's credential, the lists of bugs, rolling upgrades, consent | The documents agree now. Older stores are L5 and L19 |
| C4, X4, V1 | Sizes and times go back | Mended, but for U6, U14 and W608 |
| C5 | A renewal after expiry | Security now says that it must come within the write lease (B7) |
| C7, X5 | A writer that never flushes, and a lease that stands still | L6 and L60 |
| C11, X8, V2 | The store's queue in the bound | Taken out of U again. U17 (K60) is the bug |
| C12, V4 | A cached name delays a call by 0.9 s | D16 stands, but for a silent mount's read lease (D7). H225 and H488 are bugs |
| C13 | Errors without a fault | H92, H209 and H215 |
| C14 | `EINTR` of a plain write | D19 stands. P900 |
| C15, X3, V8 | Stale or unordered reads | W22, W90, W214, W403, K11, K24, K37 and L204 |
| C16, V7 | A silent gateway costs 100 ms | D18 stands. H901 |
| C17 | An mtime in the future | Both say that it stays: lowering it would break B5 |
| C18 | Options that are gone, and "both numbers" | D65 is reworded. D76 stands |
| C19 | Inode numbers | W106, which semantics marks again |
| C20 to C22 | Bugs called fixed, impossible or harmless | The README lists what is open by its effect, and calls none impossible. The changelog of 0.2.0 names some that were fixed only in part |
| C25, C26, V6 | Bounds on memory, and daily freeing | H220 is mended. D52, D77 and N65 stand: K48, U36 and P902 |
| C27 | `import` clamps times in silence | N37 stands. P903 |
| C28, C30 | Mappings before Linux 6.6 | D63 is restated, and the loss is K10. The judge still does not hold `syncfs` to loose mappings |
| C29 | Quotas | U31 |
| C31, X6 | The judge's slack, and lost locks | [Reviewed](review-of-loosened-tests.md). U14 and L48 |
| C32, X12 | Waits at scale | U19, U26 and H226 |
| C33 | Moved directories | D43 stands. W41 and P904 |
| X1 | A sync covers metadata too | B1 and B2 stand |
| X2, X7 | Syncs after a loss, and losses without a fault | K40, L15, L14, K10 and L204. U4 is mended |
| X11 | Data that can't be replaced | It is N1, and now part of B16 |
| V3 | A look can wait a write lease | B4 needs that while writes are buffered |
| V5 | A rename between shards delays others | H90 is mended, and the exception is gone |
| V9 | A refused write is kept | U16 |
| V10 | Writes to a followed file are buffered | Readers now wait for them. U7 is left |
| V11 | An expired credential or another release gives errors | N52 and N76 stand: waiting would end neither |
| V12 | `chmod` beside kept writes | Mended: no create is buffered |
| V17 | A mount that misses 4,096 starts | D20 stands. P905 |
| V18 | `EPERM` from `splice` | It still fails, as D29 demands. W212 is the bug |

## Limits that are bugs

These were described as limits. We have neither reproduced nor tried to fix them, and they have no test.

| Id | Symptom |
|---|---|
| P900 | A plain append gets `EINTR` if its buffer cannot be read for 10 s. It writes nothing |
| H901 | Passing over a frozen gateway takes 320 ms if it was busy, and up to a read lease in a burst |
| P902 | `--memory` leaves some memory out, and `fsck` holds all of one file's extents |
| P903 | `import` clamps a time outside the years 1678 to 2262, and does not say so |
| P904 | Another mount's move of a directory can detach what is mounted below it |
| P905 | A mount that has not called on a shard for 4,096 of its starts must be mounted again |
