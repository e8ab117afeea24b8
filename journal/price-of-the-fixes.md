# What the fixes cost the night

Between 3dd44ad and 38f29af the mount stopped watching threads, refused writes came to be kept, and servers began to check permissions and to share themselves out. Several of these add work to common calls,
and most of it was written on a machine too busy to time anything. So we ran the night on both commits in turn, on an otherwise idle virtual machine with 32 cores.

    scripts/bench --on rados --tls on --witnesses on --gateways 2 --mount-options buffer_names,long_names \
        night --tasks-per-second 15 --seconds 40        # and again with `,direct` among the options

Each run has 1,000 tasks through four mounts after the usual warm-up, as a user who owns nothing. The mounts' credential may act as root, so the servers' checks of modes are not in these figures.
No run had a wrong answer or an unfinished task. Each cell lists the three runs in order, in milliseconds unless it says otherwise.

| | 3dd44ad, gateways | 38f29af, gateways | 3dd44ad, direct | 38f29af, direct |
|---|---|---|---|---|
| Task wait, p50 | 37.4, 41.2, 42.0 | 37.9, 43.3, 37.4 | 35.3, 39.4, 38.9 | 38.4, 46.1, 35.8 |
| Task wait, p99 | 70.7, 74.2, 73.2 | 65.3, 74.2, 66.0 | 60.9, 68.6, 66.0 | 67.6, 78.8, 60.7 |
| Writing output, p50 | 21.6, 24.4, 24.8 | 21.8, 25.6, 21.6 | 20.5, 22.9, 22.5 | 22.3, 26.6, 20.7 |
| Longest `fsync` | 42, 24, 22 | 24, 30, 28 | 19, 22, 24 | 25, 23, 21 |
| Longest publish | 25, 30, 38 | 23, 32, 28 | 28, 28, 30 | 28, 28, 26 |
| FUSE requests a task | 305, 306, 305 | 299, 299, 299 | 309, 306, 306 | 299, 299, 299 |
| Servers' CPU, s | 9.6, 10.7, 11.1 | 10.3, 11.5, 10.2 | 8.8, 9.8, 9.6 | 9.8, 11.3, 9.3 |
| Gateways' CPU, s | 3.4, 3.6, 3.7 | 3.5, 3.7, 3.4 | 0.2, 0.2, 0.2 | 0.2, 0.3, 0.2 |

The host was busy in the second round, in which our cores waited for its for 8 and 12 s out of 130. In the other rounds that was under 2 s.

**The night is neither faster nor slower,** as far as three runs can tell. Nor can they tell gateways from direct access on the newer commit. On one machine that says little about gateways,
since their hop crosses no network. We had expected the loss of long timeouts on revalidated names to cost requests. It is offset, probably by the renames that are no longer sent back with `ESTALE`, but we did not count the two apart.

Two new costs do not show in a warm night, and are unmeasured: a cold directory now takes a second read of the store for its anchor, and each change is remembered until it is stored so that reads can look back past it.
