# W642: `losses` through a symbolic link found none

**Found by** an independent test of the operator's tools.

**How it showed.** With `current` as an absolute link, `baton losses MOUNT/current/shot010` said that no write was lost.

**Cause.** The mount's process compared the path as text, and followed absolute links from the file system's root.

**Fix.** It turns down a path with a link. The command then has Linux follow it, and asks again. So such a path needs a mount that answers.

**What remains.** If the servers do not answer a lookup within 5 s, the path is still compared as text.

**Test.** `losses_through_a_symbolic_link_finds_none`.
