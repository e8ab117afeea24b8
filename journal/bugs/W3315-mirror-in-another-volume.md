# W3315: `mirror` took a mount of the file system that it should outlive

**Found by** an independent test of backups. The place was in the top of another volume that was mounted by itself.

**Cause.** The handle of a mount's top mixes the file system's id with the volume's, and only the root and the mirrored volume were tried.

**Rule.** A backup is not in what it backs up.

**Fix.** In such a top the command makes a scratch directory, whose handle has the file system's id alone, and removes it again.

**Cost.** That changes the top's mtime.

**Test.** `testing/cases/play W3315`.

**Other options.** Comparing with every volume needs a credential that may list them.
