# A short campaign of the simulator

At 5cc7a219 we ran `baton-sim MODE --from 9000000 --seeds 1000` in each of the eleven modes of `scripts/campaign`, and with `--snapshots --gateways`. That is 12,000 seeds, where the whole campaign has 560,000.
Two failed, and are fixed. No seed with snapshots failed. So few seeds do not rule out W482, W485 or H481.

## H890: a reachable client loses its write lease
    baton-sim --squashed --trace 9000461

There are two servers, and the write lease is 6 s. At 3.18 s a server is killed, and one is cut from all until 11.17 s. The client's own links are broken only from 4.11 to 4.41 s.
`m0` takes over the other's shard at 7.34 s, and expires three sessions at 10.98 s. The client's renewal arrives at 11.20 s, just after the cut has healed, and its append fails with `Lost`. So the loss is reported.

We guessed that `m0` had let leases run while it could hear nobody. That was half right. It was the server that was cut off, and it took both shards by the tie-break. But a client that started after the cut could reach it.
One client's word lets service time run, so the holds of all clients beyond the cut expired. W217 had covered silence, but not expiry.

Now no hold expires until the server has been sure of its contact for two read leases. The price is that in an even split, a dead writer's files wait until the cut heals, or for `baton evict`.
The story is `nor_does_it_expire_them_because_it_hears_a_client_on_its_own_side`.

## W891: a failure under damage to the store
    baton-sim --damage --trace 9000058

It said:

    seed 9000058: Refused(Corrupt) under i09, where nothing is damaged

The system was wrong. A recheck found a leaf missing, and left a note for the next read of its head. That read came two seconds later, when the leaf was back, and condemned the leaf unread.
Now the head is read at once, and a damaged head ends the note. The story is `a_leaf_that_was_missing_long_ago_is_looked_for_again`.

## U892: a job that outlives its clients
    baton-sim --snapshots --from 452 --seeds 1

Another run of the same commit found this one. Its audit found one job waiting at a shard that had no client.

The checker was wrong. The job was freeing a truncated file, slowly under the seed's limits of 8 keys a turn and 2 KiB of dirty keys, and it ended 20.5 s after the audit had looked.
The audit now waits up to 120 s of simulated time for the shard's jobs, and then demands as before that none is left.
