# L4641 to S4650: what a test of binds and locks found

**Found by** an independent test of mounts and locks, at `138d6ad2`. Each find repeated, and passed with its trigger left out. The causes are the tester's, from reading the code.
L4641 was fixed at once. The other nine came too late in that round, and this page has them as they were found.

**New since 0.3.0** (`48cf456b`) are W4644, H4647, S4650 and the mapper's half of S4646, whose cases pass there. L4642 and H4648 are new in this form: 0.3.0 left such a container with the dead mount, and killed such a reader. The rest are in 0.3.0 too.

## Mounts
[Their fixes](L4642-mounts-through-a-restart.md) have a page of their own.

- **L4641.** After a crash of the mount, `baton down` unmounted file systems outside it that had been bound into it recursively. `Local::detach` did not pass `spare_outsiders`. `797f9b77` fixed that, and `baton_down_unmounts_file_systems_outside_a_dead_mount` shows it, under L3210.
- **L4642.** An orderly restart detaches the own mount of a busy container, within about three tries. Nothing fails, and its files go into the bare shared directory. A revalidation meets the end of the connection, so Linux detaches the mount in every namespace. `note::keep` notes only our own namespace, so `bring_to_light` sees no own mounts and lets the container through. An orderly stop could note the containers' tables first.
- **L4643.** A container has unmounted its copy of our mount, and mounted a tmpfs there. After a restart the tmpfs and its files are gone, and the container uses the file system that it had shut out. `mountpoint::enter` goes beneath the tmpfs, and the unmount of the dead mount then propagates to whatever lies at that place. `hold_back` covers only copies of the dead device.
- **W4644.** A container has a bind on `tools/lib`, which a later mount of the host on `tools` hides. After a restart that path gives the hidden file. The propagated unmount takes `tools` from the dead copy, so `own_mounts` sees the hidden bind as visible, and `Plan::place` puts it back by its path alone.
- **L4645.** Of two mounts on one directory, a restart brings back only the upper. Once that is unmounted, the path leads to the bare directory. `visible_in` keeps only the top of a pile, and puts no dead mount beneath it.

## Locks
All but H4648 [have been fixed](L4649-holders-and-bystanders.md).

- **S4646.** When root has lost a `flock`, `kill_lock_holders` also kills another user's process that has the file open with `O_PATH`, or mapped it before an earlier expiry. `Roll::is_proven` takes `is_alone` as proof against everybody whom the search finds, but that counts only the handles of one node. `O_PATH` has no handle, and `look_at` matches mappings by inode number, so it finds those of a twin node too.
- **H4647.** A mount dies under an exclusive `flock`, the holder ends, and an idle shell is still in the dead mount. All changes on the machine then give `EIO` for as long as any stranger has a descriptor waiting in a socket, and nobody is named. `has_any_in_flight` counts every socket of every user.
- **H4648.** With `kill_lock_holders`, changes still give `EIO` after the holder has been killed, if a reader has mapped the file. The thorough `look_at` counts each mapping as a holder, although that process's only description has been cleared.
- **L4649.** After a shared lock is lost, a script's descendant that has closed its descriptors overwrites what the next holder has synced. That takes `(flock -s 9; step)` in a subshell, where `witnessed` notes only the eldest sharer, or a `read <&9`, whose close of a duplicate makes `closed_by` strike the witness. `counted_on_by` looks only at ancestors among the takers, though the step's parent holds the description and was started under the lock.
- **S4650.** One user takes 40,800 shared ranges on each of seven mounts, within her share on each. Root's first `flock` on an eighth then gives `ENOLCK`, while writes go on. `Shares` is kept for each mount, and `HoldCounts::check_room` knows only the credential, with no reserve for a session that has no lock. 0.3.0 stands this load, since the fix of S3803 has halved the bound for locks.

## What held
Of 108 random layouts of binds, propagation modes and containers, with up to three restarts each, 99 were unchanged, 6 had only paths that failed, and 3 showed W4644. No path outside the mount was seen to change.
One run each passed of a rootless container beside nested mounts, a root-squashed mount over a private directory, a host's inner mount under load through eight restarts, and two nested batonfs mounts that end together.

## Leads
Old kernels were not tried, nor was `--replace` under locks. These are from reading, and have not been shown:

- An automount point with its mount on top has the shape of L4645.
- An id-mapped inner bind should lose its map, since its copy is cloned from another mount. One try passed, but did not check that the map had taken effect.
- Waiting locks are not charged, and `has_room` is asked only before the wait, so many threads could pass a user's share.
- One reader's 4,096 ranges of a file should refuse other users' shared locks of it on that mount.
