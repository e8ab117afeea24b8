# A short campaign of the simulator

At 5cc7a219 we ran `baton-sim MODE --from 9000000 --seeds 1000` in each of the eleven modes of `scripts/campaign`, and with `--snapshots --gateways`. That is 12,000 seeds, where the whole campaign has 560,000.
Two failed. **Neither is fixed, and neither has a test but its seed.** No seed with snapshots failed. So few seeds do not rule out W482, W485 or H481.

## H890: a reachable client loses its write lease
    baton-sim --squashed --trace 9000461

There are two servers, and the write lease is 6 s. At 3.18 s a server is killed, and one is cut from all until 11.17 s. The client's own links are broken only from 4.11 to 4.41 s.
`m0` takes over the other's shard at 7.34 s, and expires three sessions at 10.98 s. The client's renewal arrives at 11.20 s, just after the cut has healed, and its append fails with `Lost`. So the loss is reported.

Our guess is that `m0` was the server that was cut off, and let leases run while it could hear nobody. We have not confirmed that in the code.

## W891: a failure under damage to the store
    baton-sim --damage --trace 9000058

We have not traced it, and do not know whether the system or the checker is wrong. It says:

    seed 9000058: Refused(Corrupt) under i09, where nothing is damaged

## U892: a job that outlives its clients
    baton-sim --snapshots --from 452 --seeds 1

Another run of the same commit found this one. Its audit finds one job waiting at a shard that has no client. It is not traced.
