# P3805, P3109: `baton stripe`

**Found by** independent tests of the access rules (P3805) and of striped directories (P3109).

**P3805.** The command wanted an admin's credential, where the manual and the servers want one that may act as root. It asked `status` for the level, and checked the role itself. Now it asks a shard, and leaves the judging to the servers.

**P3109.** A directory seven levels deep can be too deep for stripes, since an id has 22 bytes, and nothing said so. Longer ids would need a new format of every key. `baton where` now says when a directory that the policy names has no stripes, and the limits give the true depth. Nothing warns at the `mkdir` itself.

Both have a case in `testing/cases/commands/printing.py` that fails on `48cf456b`.
