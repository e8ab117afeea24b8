# H110. `statfs` failed during an outage

## How it showed
A tester of the clients found it. While the servers restarted or the store was away, `df` gave `EIO` at once, though a `mkdir` at the same moment waited and succeeded.

## Cause
The client asked for the store's room once, and took any failure for an answer. A mount with keys asked only the store, and never a gateway or a server.

## Fix
The question is asked again, and by the same routes, as a read of a block is. Only a refusal that lasts is an error.

## Cost
`df` now waits through an outage, as on a `hard` NFS mount. So does whatever calls `statfs` first, such as `mount -a` and `umount` without `-l` or `-f`.

## Tests
The cases `df_while_the_servers_restart` and `df_while_the_store_is_away`.

## Attack
1,500 calls of statfs waited through an outage and an expiry and then all succeeded, and signals and a stop of the mount ended waiting ones.

A tester of the operator's tools found that `statfs` now hung on an idle keyless mount whose credential had been revoked, since only a dial of a shard noted a revocation. Every dial that is told of one now does.
The case is `statfs_of_an_idle_mount_after_a_revocation`.

After the mend, statfs on a keyless mount with a revoked credential failed and did not hang, and a mount with another credential went on through the loss of its gateway and a server.
