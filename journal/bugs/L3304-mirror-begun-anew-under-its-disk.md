# L3304: a mirror was begun anew under its unmounted disk

**Found by** an independent test of backups, and as P3604 by an independent test that followed the manual as a newcomer. The next run copied the volume to the disk below the mountpoint, and reported health.

**Cause.** A place without a head was taken for a new one.

**Rule.** Where a mirror has been, no other is begun or used unless an operator says so.

**Fix.** The marks of the volume's snapshots, a note on the machine and the running process each tell which mirrors have been at a URL. If any does, one of those must be there. `--new` overrides that, and is refused once the mirror is known, so it cannot stay in a crontab. A new mirror is announced with its absolute place. A copy of a mirror has another place in its marks, so the two no longer delete each other's snapshots.

**Cost.** Two machines that mirror one volume to the same path on their own disks need `--new` once. A mirror of 0.3.0 has no such evidence until its first run with this release.

**Test.** `testing/cases/play L3304`.

**Other options.** Always asking for a flag breaks the first run as it was documented. Refusing while the volume has any other mirror's snapshot refuses every second mirror. Making no missing parents helps neither a mirror in the top of its disk nor a bucket. The snapshots of 0.3.0 name no place and look like a person's, so they are no evidence.
