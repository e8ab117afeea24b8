# Which promise was last checked, and how

An independent test of the core recorded twelve runs of `d5b32af5` on a directory, RADOS and S3: 538,642 operations, 2,522 moves and 248 faults, with killed mounts, lasting cuts and expiries. No daemon of Ceph was killed or frozen.
Each rule that counts had condemned a planted or a real error, but for those about snapshots. One run on an overloaded S3 store had 12 late calls. No such record has been made of later code.

| Promise | How | Result |
|---|---|---|
| B1, B9, B16, D8, D9, D11, N82 | Record, and the audit after killing all | Held. L600 by a case |
| B2, B3, B12, B14, D1 to D4, D7, D39, D40, N90 | Record of each way to read | Held, but for U7 |
| B4, B5, D5, N86 | Record; 13 ways to be shown a size, and then a kill | Held. W608 by a case |
| B6 | Only that no size passes what was written | Held |
| B7 | A dead holder beside 10 lasting nuisances, with W of 6 s | Freed in 6 to 12 s |
| B8, D20 to D24, D57, N93, N94 | Locked counters and killed holders in the record; cases; a frozen mount without claims | Held in the record. L601, L603, L604, L607 |
| D25 | Every sync that succeeded binds the audit; a case | L600 |
| B10, B11, D15, D17, D18, D54, D55, D75 | Times and errors of all calls; 25 lasting faults | H606. 24 took under 4 s, and one with eight cuts 5.5 s |
| D6, D32 to D36, D41, N97 | Record | Held |
| D37, D38, D70, N95 | Record (few queues); locks under signals and under a refused log | W602 |
| D56, D59 (`gc`), D61, N7, N24, N54, N57 | 23,106 steps against a tmpfs twin, with 2,274 moves and 78 faults, once on RADOS. It has removed birthplaces, deep ids, many extents, snapshots, drains and forgotten servers | Held. P605 by a case |
| D63 | Directory, RADOS and S3, on one kernel | Held |
| In part: B15 (mounts' caches), D10 (`syncfs`), D28, D31, D42, D45, N6 (link counts) | Record, that twin, or one probe | Held |
| D12 to D14, N55, N56, N83, N85 | Gone from this build | |
| N4 to N9 | At `11d75544`: 644 snapshots under faults | Held |
| D16, D19, D29, D30, D44, N87, N89, N96, N98 | At `11d75544`: a record, or one probe each | Held, but for W401 to W405 and W305 |
| D1, D4, D36, D44, N90 (`sendfile`), with moves and no fault | At `5cc7a219`: `caches/local_disk`, 164 seeds of 500 steps against a tmpfs. It condemned a build that sent no notices for pages, and one with none for attributes | Held |
| D7 for names and attributes, on a frozen and a dead mount | At `5cc7a219`: `caches/kinds`. It condemned a build with timeouts a hundred times too long | Held |
| All others | **Not checked** | |
