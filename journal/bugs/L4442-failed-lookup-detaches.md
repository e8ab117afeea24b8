# L4442. A lookup that failed detached the mounts below that name

An independent test of mounts left it as a lead, and a case confirmed it. It is fixed for the mount's own namespace.

## How it showed
Under Linux 6.1, the shard of `/shot` was damaged, and a local disk was bound at `/shot/cache`. One `mkdir -p` failed, and the bind was gone. After the repair its path would have led to the directory beneath it.

Our first four cases passed on the old code, since they ran under Linux 7.3, which kept the mount.

## Cause
Linux 6.1 takes every error but `ENOMEM` and `EINTR` for the end of a cached name, and detaches what is mounted on it or below it. The rule is that only a name which has really gone may end so.

## Fix
Every answer passes `Reply::send`. If a lookup fails there, and the table has a mount within ours with that name in its path, the error becomes `ENOMEM`, and the log gets the true one. `ENOENT` and `ESTALE` stay.

## Options that we did not build
| Option | Why not |
|---|---|
| `ENOMEM` for every failed lookup | It would protect the mounts of containers too, but no program would see `EIO` or `EACCES` |
| Confirm the name that the kernel has | That turns a doubt into success |

## Cost
Each such failure reads the table of mounts. The same name in another directory also gives `ENOMEM` when its lookup fails.

## What is left
A mount that only another namespace has was still detached, until [L4447](L4642-mounts-through-a-restart.md) was fixed.

## Tests
`failed_lookup_detaches_the_mounts_below_that_name`.
