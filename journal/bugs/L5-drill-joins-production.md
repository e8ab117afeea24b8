# L5: the restore drill joined production

## How it showed
A review of commit 61f4243 found it. A drill's gateway took production's blocks, its mount removed production's files, and its servers deposed production's. After a move of the store, a server that was left on the old one served on.

## Cause
`adopt` kept the id, the authority and the roster's addresses. A store in one piece could also be copied without `adopt`.

## Fix
`adopt` draws a new id, makes a new authority, and clears the roster's addresses and gateways. Every greeting carries a digest of the id and of the stores' sites, so a copy is another cluster even before it is adopted.
A server refuses a store of which only one half has left the site that the superblock records. A process that is answered by another file system logs both. `adopt` refuses a pair of halves that belong to two file systems, and metadata whose log is growing. `baton down` on a copy of a local cluster's directory no longer stops the original's processes.

## Cost
After `adopt`, credentials must be issued again and mounts made again. Moving the data store alone now takes `adopt` too. It reads the logs, and takes two seconds longer. The store's format is 10, and the wire's version 11.

## Tests
The five cases of L5, and the drills and moves of `testing/cluster/tests/stores/procedures.rs`, in directories and on two Ceph clusters, with and without `adopt`.

## Attack
`adopt` was killed after each of its writes in turn. The original was never served again, and the last run gave a sound file system (`adopt_that_is_killed_at_each_of_its_writes`). Three things broke, and are mended:

- `adopt` of the stopped original's metadata with a drill's unadopted data store passed for a move, and nothing could undo it. The superblock now lists its earlier ids, so that it can go back, and a copy whose anchors every log has outlived is refused (`adopt_of_the_original_with_a_drills_blocks`).
- Once both halves had moved without `adopt`, half a copy was no longer noticed. The first server now notes the new sites (`half_a_copy_after_a_change_of_disks`).
- A gateway with a copy of the bucket at another endpoint joined, and took blocks. On S3 it now carries none until a server has seen its probe, and ends if none does. One that may not delete leaves five bytes behind at each start (`gateway_that_finds_a_bucket_of_the_same_name`).

Mounts that probe started at once when twelve came together, with one server frozen, with a read-only or full directory store, and on RADOS, where a gateway joined too. The directory store was left with no probe after the first three.

## A server with a bucket's copy, and `adopt` on the original
A server whose endpoint led to a copy of the bucket joined the original, and logged into the copy. Now the store lists the endpoints that servers have used. A server that starts writes a probe into each bucket. The other servers look for it,
and if its endpoint is new, so does the server itself at the listed ones. It ends if somebody has the file system without the probe, and with a new endpoint it waits until somebody has found it. Servers that were silent are asked until one answers.

`adopt` ended the mounts and credentials of a stopped original. Its objects are those of a backup that was put in its place, so no program can tell the two apart. `adopt` now refuses a store that has been served, is sound, and has not moved, unless the operator adds `--in-place`.

On S3 a start costs a write and a deletion for each bucket, and up to a second for each while another server is frozen or starting. If every server is stopped and the only endpoint is renamed, an operator must delete `endpoints`.
What is left is one endpoint that leads two machines to two stores, while no server with the original answers. Nothing that the server can see then differs from an ordinary start.

The cases are `server_that_finds_a_bucket_of_the_same_name`, `first_server_that_finds_a_bucket_of_the_same_name`, `server_with_a_copy_that_starts_beside_a_frozen_one` and `adopt_of_a_stopped_original`.

That refusal also met a backup of the metadata that had been copied over its original before the log was trimmed, since the log was then whole. A claim that is older than its log now shows that it is no original (`restore_on_top_of_a_log_that_has_not_been_trimmed`).

A drill's test failed once on a starved machine, because a command gave its server only 3 s to greet it. A server that has taken the connection now has 10 s, which is how long a command waits if all its servers are frozen (`a_first_survey_outwaits_a_server_that_is_busy_for_some_seconds`).

The procedure for a backup of both halves in their own store now has its own entry in operations.md, and the refusal prints the whole command. `procedures.rs` follows it, the move of each half with `adopt`, and the repairs of an older head and a lost owner, in a directory and on RADOS.

Two more ways to harm were found, and are mended: [a backup on top of a store whose logs had been trimmed](L57-backup-on-top.md), and [`baton up` on a copy of a cluster's directory](L58-copied-cluster-directory.md). A copy of such a directory with its default store is a cluster of its own.

## An image of a whole disk
An image of a disk or of a Ceph cluster has the site of its original. A mount or a gateway on a cloned machine joined, and put its blocks into the image, so that synced files gave `EIO` elsewhere. We found it by reading.
Both now write a probe on every kind of store, and refuse one in which a server does not find it (`mount_that_finds_an_image_of_the_stores_disk`, `gateway_that_finds_an_image_of_the_stores_disk`).
Except on S3 they go on if that takes over 3 s or fails, so that an outage keeps no mount from starting. A gateway that is in the roster already also carries blocks until it has its answer. Each start costs a write and a deletion.

A server still serves such an image. While no other server runs, nothing that it can see differs from a restart, so `server_that_finds_an_image_of_the_stores_disk` is expected to fail. To ask the running ones, as on S3, has not been tried.

A probe that cannot be written tells nothing, so a copy that is full passes, and takes blocks once it has room. `mount_that_finds_an_image_which_is_full`, `mount_that_finds_a_full_bucket_of_the_same_name` and
`gateway_that_finds_a_full_bucket_of_the_same_name` are expected to fail, and so is `server_whose_usual_endpoint_leads_to_a_copy`.

## No proof, no writes
The two sections above had left five ways for an unproven store to pass: a probe that took 3 s, one that could not be written, a gateway that was in the roster already, a server on anything but S3, and two servers on one copy that vouched for each other. One rule replaces them:

**A process writes to a store only after those who run on the original have been asked to read its probe there.**

- A mount, a gateway and `gc` get their data store wrapped in `Vouched` (`io/store/src/vouched.rs`). Until a server has found the probe, it passes on only bytes that the reader verifies. A write, a deletion, a listing, a missing block and the room all try the proof again, and fail without it.
  The router then sends the block by a server, so a mount on a full or read-only store still starts and works. A mount that finds a copy as it starts ends. One that finds out later logs that, and goes by the servers for good.
- A server's store is wrapped in `Compared` (`namesakes.rs`), on every kind of store. Its first write to each half asks all other servers. One that has greeted is waited for. One that has not is asked again until it answers, whoever else has vouched.

We first thought of making a mount wait for its proof. Then no full store could be mounted to be emptied, and no mount could have keys that only read.
If every server ended at a late disagreement, one stray server that had started during a partition would end a whole cluster. So a server stays if a third has vouched for it and it has run for longer than the other.

A mount used to ask all servers at once. For 4,300 mounts and 24 servers that is 103,200 connections and reads of the store. It now asks one at random, and another after each failure or 400 ms of silence, which makes 4,300 if the servers keep up. We have counted that, and not run it.
Servers that start at the same moment wait a second for each other's greeting, now on every store.

The new cases are `server_that_finds_an_image_beside_a_running_one`, `servers_that_vouch_for_each_others_image`, `server_that_finds_a_full_bucket_of_the_same_name` and `mount_that_finds_an_image_while_its_server_is_slow_to_look`. The three with a full copy now pass.

## What cannot be fixed
A server whose store is a whole image, or a copy behind its usual endpoint, serves it for as long as no server with the original answers it.

Take a history in which a cluster stops at time T, and one server is started later, while the machines of the others stay off for good. It must serve (D54: all may be lost, and started in any order).
Take another in which an image is made at T, the cluster goes on, and that server is started on the image while the others are stopped, frozen or cut off. It keeps nothing on its disk (D54), it reads the same bytes at the same sites, and it hears the same silence. So it does the same.

- *Wait for the silent ones, or for a majority.* In the first history they never answer.
- *Keep a note on the server's disk.* A new machine has none and must serve, and a cloned machine has the image's.
- *Ask the mounts.* None need be running. One that has seen the original go further is turned away, fails its calls and reports that to `status` ([L16](L16-ids-after-a-repair.md)), so it is not served the past. A new mount knows nothing.

`server_that_finds_an_image_of_the_stores_disk` and `server_whose_usual_endpoint_leads_to_a_copy` are those two histories, and are expected to fail.

## The exact conditions in release 0.2.0
- **A copy that nobody has adopted** (L5) passes for its original with a server if it is an image of a whole disk or Ceph cluster, or a bucket at the very same endpoint, for as long as no server with the original answers.
  A mount or a gateway stores no block until a server has read its probe, and until then its blocks go by the servers.

## A note on the server's disk
The proof above assumed a server that remembers nothing. Now it [remembers](U3-store-that-went-back.md), and one that has lost its disk waits for another, or for the operator. The proof holds only for servers whose disks have all gone back with the store.
