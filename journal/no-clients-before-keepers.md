# A new file system admits no client until it has keepers

**The problem (L4345).** `format` alone gave a file system without keepers, and everything worked. Such a one can serve an older copy of its store, and has several known losses that keepers end. Only a warning in `status` told of it. A review of the defaults found that.

**What was chosen.** `format` writes the empty object `needs-keepers`, unless it is given `--without-keepers`. While that exists and the level has no keepers, servers refuse every link but those of an admin's commands, and say what to do. A server that is about to refuse reads the superblock again, so a mount that starts right after `keepers add` gets in. A client waits a refusal out like an outage, so mounts and the commands that copy trees ask for a link once at their start, and end with those words.
`baton up` gives such a store keepers, or with `--keepers 0` removes the object.

| Option | Why not |
|---|---|
| Format at level 18, with no keepers listed | The shards would wait, so an admin could make no volume. The level would not rise with the first keepers, so nothing would check that all listed servers answer |
| A field in the superblock | It needs a new level. The one unused flag is set in older stores |
| Refuse clients wherever there are no keepers | Existing file systems would stop at their upgrade |
| Have the servers refuse to start | `keepers add` needs all listed servers to answer, and nobody could ask `status` what is wrong |

**The cost.** A script that formats and mounts needs keepers, or the flag. Each mount makes one more handshake at its start. Servers of release 0.3.0 ignore the object.

`keepers/first_keepers.py` has the cases. The first failed before the change.
