# W204. A removed directory went stale

## How it showed
About a write lease after its `rmdir`, a directory that was still open gave `ESTALE` for `fstat`, for `..` and for any name. Our own case then found that `getcwd` on another mount went on giving its path.

## Cause
The shard forgets a removed inode once nobody has a hold on it, and nobody has one on a directory.

## Options
A hold, as for files, would cost a logged change for each directory that is open when it is removed, and miss working directories and `O_PATH`, of which a mount hears nothing.
But a removed directory has no names and never gets any, so nothing about it needs a server. The ledger keeps each directory's last attributes, and the client answers from those when the shard says that it is gone. That cannot end with a move or a takeover.
A `chmod` there changes only that copy.

A removal now ends with a `CatchUp`, as a directory's rename does, and the mounts that use the directory look its name up, which drops it.

## Cost
One copy of the attributes for each directory that the kernel has, and one more round trip for each `rmdir`.

## Test
`removed_directory_goes_stale` makes ten calls in three removed directories: at once, after two write leases, after a move and after a takeover.
