# The install's rough edges

A trial as a studio would make it listed them. These needed a decision.

**A default port.** An earlier test had found that a malformed address was skipped if another answered (W208), and `a,b:7500` may mean either port for `a`. So a list has a port for every host or for none.
`--cluster run` may be a mistyped directory or a host. A word that is no directory counts as a host only if it resolves, so the usual mistake still gets the advice about `baton up`.

**The web page needed an admin's credential.** Letting `read-only` see the status would have shown every client's name, and every volume's usage, to credentials that exist already. So there is a new role, `monitor`. The authority stores roles, so it needs level 18. It can read every file, since the page shows paths.

**autofs** is documented and has not been run: no kernel here has it.

**There is no RPM.** We could not have installed one to try it.

**`baton upgrade` stopped at the last level without keepers,** so a file system of level 17 would never have reached 18. The new test of a stored level 17 found that. Its store was made by `a07ead64`, with changes that only the keepers' disks have, a record of a loss, and a mirror.
