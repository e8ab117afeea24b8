# P4207: one damaged directory ends all backups of its volume (open)

**Found by** an independent test of the operator's tools. Every run fails with "stored metadata is damaged", so new work in sound directories is in no backup. The error is honest, and the mirror keeps what it has.

**Cause.** `Walk::read` in `tools/mirror/src/walk.rs` passes any error of the source on, and a snapshot can be noted to lack only the bytes of files.

**Rule.** A fault in one object should cost only what that object held.

**What a fix takes.** None was built. Passing over the directory is not enough: the tree would keep its old keys, and `restore` would give those as new. Files and directories that were born in it may have names anywhere, and only it can list them. So the snapshot must record a lost range of keys, `restore` must refuse all that leads there, and later runs must read that range without a base.

**Test.** `testing/cases/play P4207`, which is expected to fail.
