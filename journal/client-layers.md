# The client's layers, and why the mount did not shrink

## The problem
A review of the code found circles of imports in `cores/client/src/files` and `nodes/client`, and asked for the mount's three crates to be smaller than the 22,742 lines of release 0.2.1.

## The core's files
`File` held each part's state, and each part's module held the state and added methods to `File`. The state now lies in `files/state`, which knows no file. The choice of the next step and the
dispatch of answers went from `file.rs` to `advance.rs`. The price is that about twenty fields which were private to one module are now visible throughout `files`.
The rules still call each other as methods of `File`, which the layers test cannot see. To end that, each would have to return effects, and that is a rewrite.

The new test also found a circle in `cache`, through one enum.

## The library
| Circle | How it ended |
|---|---|
| `driver` and `transfers` | `Store` has the retries, and needs only the host. An `Uploader` sees the core through `Writer`, a trait of four methods |
| `driver` and `blocks` | The cache fetches through `Store`. Guesses need the core, and went into the driver |
| `driver` and `catch_up` | `Watched` is plain bookkeeping. The announcements are part of the driver, and the calls stand above it |
| `driver`, `copies` and `reviews` | Only calls use their state, so the client holds it |
| `driver`, `caller`, `generation` and `leased_changes` | The task-local values are in `call`, and the methods that set them in `calls` |

We considered a driver that hands unknown effects to a trait object above it. Each component would then need the driver as a parameter of every method, and the packs, which `ask` consults, would not have fitted.
So `announcements`, `guesses` and `packs` are still methods of `Driver`, in its folder. So too the calls are still methods of one `Client`.

The simulator's digest of 60 seeds stayed the same. So did the traces of four seeds each with gateways and copies, with damage, and with snapshots.

## The mount's size
We missed that aim: the three crates have about 24,900 lines. We looked for:

| What | Found |
|---|---|
| Public items, variants and fields that nothing uses, or only tests, by a count of names | None |
| Flags that every caller sets alike | None |
| Runs of three or more lines that stand twice | Lists of parameters, constants and the openings of tests |
| Code for older releases | None |
| Parsers of `mountinfo` | Four, two of them in `tools/baton`. `MountRow` has replaced them |
| Parsers of `major:minor`, and of the lines of `status` and `fdinfo` | Four and five. `Device` and `processes::entry` have replaced them |

The shared parser and type lie in `io/fuse`, so the three crates grew a little while the project shrank.

We did not try the crate `procfs`. The mount must read names that are no text, and its side processes may not allocate. What would be left for the crate is perhaps 60 lines.

We read about a fifth of the three crates for mechanisms that newer ones have replaced, and found none. Two thousand lines can go only with a feature: kernels before 6.6,
the replacement of a running mount, or lost locks across the mounts of one machine.
