# L540: `snapshot delete` acted on another cluster than its path led to

**Found by** an independent test of the operator's tools, and again by a later one (L641). An audit of every command that takes a path found the other ways.

**How it showed.** In the top of a trial cluster's mount, `baton snapshot delete moana/.snapshot/final` deleted the snapshot of the cluster in `BATON_CLUSTER`. `volume set` did likewise.
- A mount point called `moana` that showed the volume `test` stood for `moana`.
- A read-only mount protected no snapshot.
- `--cluster` was ignored if the path led into another cluster's mount.
- `rm` of a directory on a local disk removed its namesake in the cluster.

**Cause.** `volume::connect` took every path with one name for a volume's name, and so went round the fix of [L304](L304-commands-act-on-another-directory.md). In the last two, one of two meanings won in silence.

**Fix.** `Object::find_volume` follows a name as a path too, and refuses if the meanings differ. The commands then go by the id. `--cluster` must be that of the mount. A command that changes something refuses a read-only mount,
a path that exists outside the mounts, and a path through an ordinary directory called `.snapshot`.

**What it costs.** Such paths must be written `baton:/PATH`. A volume's name, such as `/moana`, stays a name beside a local directory of that name.

**What remains.** `volume remove` compares the id and then goes by the name, so it can remove an empty volume that was made anew in between.

**Tests.** `testing/cases/commands/volume_paths.py`.
