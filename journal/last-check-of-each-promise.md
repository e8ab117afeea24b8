# Which promise was last checked, and how

An independent test of the core recorded eight runs of `11d75544`, two of them on RADOS, without witnesses or buffered names: 1.1 million operations, 4,862 moves and 302 faults, with killed mounts and lasting cuts.
Each rule that it added to its checker had condemned a planted or a real error. The numbers are those of its finds in [bugs/](bugs). No such record has been made of later code.

| Promise | How | Result |
|---|---|---|
| B1, B9, B16, D8, D9, D11, N82 | Record, then an audit after killing all | Held |
| B2, B3, B12, B14, D1 to D4, D7, D40, N89, N90, N96 | Record of each way to read, and cases | 401 to 403, 405, W305 |
| B4, B5, D5, N86 | Record, and probes across a move and a stop. Expiry (U6) is excused | 404. W221 by `read` did not show |
| B6 | Only that no size passes what was written | Held |
| B7, B8, D20 to D25, D57, N87, N93, N94 | Record (only 15 to 24 samples after an expiry), and probes | Held |
| B10, B11, D15, D17 to D19, D54, D55 | Times and errors of all calls, with signals. One cut at a time in each of two lanes | Held |
| D6, D32 to D39, D41, D44, N95, N97 | Record | Held. L205 and W220 did not show |
| N4 to N9, N24 | 644 snapshots under faults; usage against a walk | Held |
| D56, D61, N57 | `where`, `fsck --deep`, a probe of `pin` | Held |
| D16, D28 to D31, N98 | One probe each | Held, but for 404 |
| B13, D10, D42, D63, D75, N83 | In part: 200 clients, `syncfs`, directory and RADOS, no buffered names | Held |
| The new thinning, held notices and reads that commit | Probes, and the run with a crowd | Held |
| B15, D12 to D14, D26, D27, D43, D45 to D53, D58 to D60, D62, D64 to D74, D76, D77, N1 to N3, N10 to N23, N25 to N56, N58 to N81, N84, N85, N88, N91, N92, N99 to N104 | **Not checked** | |
