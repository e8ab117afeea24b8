# W4324: a new owner got `EPERM` after a `chown` that had met a takeover

The black box saw it once, in seed 40893. It was filed under [S3](S3-former-owner.md) and not traced, until an independent reading of the journal listed it as a wrong answer.

## How it showed
`fchmod` on a healthy mount gave a file's new owner `EPERM`, just after another mount's `chown` had returned. That had taken 2.07 s, and returned as a takeover ended.

## Cause
Linux tests ownership with what it remembers, so a `chown` returns only once the other mounts have caught up. Reading the code gave two ways in which a takeover defeats that. We cannot tell which of them that run took.

- No log says who watches a file without a hold, or who has its name cached. A successor that was asked for the `CatchUp` and the `RecallName` knew of nobody, and answered at once, while its predecessor's leases still ran. Only a directory's `CatchUp` waited for those.
- A `CatchUp` that had waited for a read lease, as through a replay, was answered without anybody having been asked. That timer went with W3501.

## The rule, and the fix
A successor vouches for nobody's cache before its predecessor's leases have ended. Both requests now wait for the grace, as every change does. By then a healthy mount has said again what it watches. That also holds for the `CatchUp` of a sync.

## Cost
A sync or a `chown` whose change was committed just before a takeover waits for the grace, as one that came a moment later already did.

## Test
The story `a_successor_passes_no_watcher_that_only_its_predecessor_knew`. We have not repeated the symptom through mounts, where it needs a server to die between two requests of one call.
