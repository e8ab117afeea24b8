# Alerts, recipes and the web page

## Alerts
The manual had a table of things to alert on. A test now looks for every documented name on a running cluster. Two of the table's did not exist, since they lacked `_total`.
- "No witnesses" would fire for ever on a file system that has none, and no metric tells the setting. The rule asks whether any shard had some in the last day. So it fires for a day after `baton witnesses off`.
- Blind fences are a gauge that changes its `instance` at the very takeover which raises it, so `increase` would see nothing. The rule compares by shard.
- Problems are counted by kind, or a full store would page once for each of 4,300 mounts.

## Recipes
- **A scheduler's sync.** `render && sync -f DIR` is wrong if the mount restarts in between: the new mount has lost nothing, and says so. The recipe opens the directory first.
  Our first draft acknowledged losses on the whole mount, which would also have ended the records of every other machine.
- **Containers.** We wanted `podman kube play`, to run the pod's manifest as it is. Debian 12's `crun` refuses our machine's hybrid cgroups, and `podman` refuses `runc` without cgroups of its own.
  So the test turns each bind into `runc`'s configuration. Neither Docker nor Kubernetes was run.
- **Samba.** `shadow_copy2` reads the names of scheduled snapshots as they are.

## The web page
Screenshots during a night showed what no test of its markup had: any warning hid a dead server from the headline, a warning named its file by id, and a narrow window cut the names of volumes.
- Ids appeared for a directory's first second in a table, and for ever once it was removed. A report now waits up to half a second for paths. A removed directory shows its last path, or where it was made.
- No message carries a client's bytes, nor any bytes of a mount that opens the store itself. So the busiest clients go by requests, and bandwidth is what gateways and servers carry.
