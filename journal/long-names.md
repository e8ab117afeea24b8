# Long names

[A later entry](late-threads.md) replaces the watching of threads and the second tries that this one describes.

## The problem
The kernel keeps a name for [only 0.25 s](name-timeouts.md), because dropping one needs its directory's lock. So a warm render task spends
about 300 of its 464 FUSE requests on lookups, and a loop of `stat` falls off a cliff once a pass takes longer than the timeout.

## The rules became a core first
Our worst defects were in the mount's rules for the kernel's caches, which were mixed with `/proc`, threads and timers. They are now
`cores/kernel-cache`. Its `tests/model` drives the real ledger against a model of dentries, attributes, directory locks, late threads and
notices that block, with revocations, broken links and freezes. Every answer must have been true at some moment of its call.

    BATON_SEEDS=300 cargo test -p baton-kernel-cache --test model -- --nocapture

| Left out on purpose | Names | Symptom | A seed that shows it |
|---|---|---|---:|
| Dropping attributes | short; long | stale | 31; 19 |
| Dropping names | short | stale | 2 |
| Waiting for threads that were told | short; long | stale | 75; 72 |
| Holding walks at the gate | long | stale | 19 |
| Letting the lock's holder through | long | deadlock | 7 |
| Telling the ledger of a revocation at once | long | stale | 691 |
| Checking the lease when attributes come without one | long | stale | 906 |
| Withdrawing the names that our own rename changes | long | stale | 32 |

With nothing left out, the model found no fault in 300 seeds of either kind. It has no sizes, pages, listings or moved directories, and its
driver is a copy of the mount's, not the mount's own. The bookkeeping of second tries (`changes.rs`) is still in the mount.

## The gate
Before the kernel uses any name in a directory it checks the directory's permissions, and asks us if those have timed out. That is a lease check
on every access. So a name can last an hour while its directory's attributes end with the lease. A revocation drops the attributes, which
takes no lock, and is acknowledged at once. Walks then wait at that check, the *gate*, until another thread has dropped the name.

We had turned this down, because the lock's holder makes the same check, and holding it back is a deadlock. A small FUSE server, with four
readers and four threads that changed names, tried ways to free the holder without knowing which thread it is:

| | Revocations | Deadlocks | Programs that saw `ESTALE` |
|---|---:|---:|---:|
| The gate alone | 4 | 11 | 0 |
| Answer `ESTALE` once to each thread in a call that changes names; revocations 100 ms apart | 86 | 0 | 0 |
| The same, 3 ms apart | 14 | 16 | 0 |
| Answer `ESTALE` every time; 3 ms | 644 | 0 | 1,898 |
| Answer it once, and pass what seems a second try; 3 ms | 786 | 0 | 0 |

The last is safe only if the guess is right, and it needs a gate to shut rarely, which suggested long names only in directories that had been quiet
for a minute. That would have missed every tree that was just unpacked or published.

**We identify the holder instead.** `/proc/PID/stack` shows whether the request comes from `link_path_walk`. A walker holds no lock and is about
to use a name, so it waits. Anybody else will use no further name, so it passes, with a timeout of zero. Nothing is guessed and no `ESTALE` is
sent, so a gate may shut as often as it likes, a revocation drops only its own name, and no quiet period is needed. The price is a dependence on a
function's name. So a mount gives no long name until it has seen that function in a real stack, and a kernel without it keeps short names.

Three more rules came from asking how a gate could open too soon:

- **The ledger hears of a revocation under the client's lock.** It used to hear in a task of its own. After a broken link, a new lease could
  then open a gate before the old names were known to be doubtful.
- **Attributes without a lease do not vouch for names.** Even a timeout of zero lets one walker through, so the mount checks the lease itself.
- **A late thread is waited for without limit.** It would put an hour back on a name that we had just expired. Dropping the name outright would
  avoid that, but it detaches what is mounted there.

## Files' attributes
They must keep the lease, since `fstat` passes no gate. That leaves the cliff for present names, at a lease instead of 0.25 s. We rejected long
attributes for files that nobody has open, because an `O_PATH` descriptor opens a file without telling us. Instead, once the requests for
attributes in a directory have cost as much as a listing would, the mount lists that directory itself, which renews them in bulk.

## Listings
We did not let the kernel cache listings. It checks a cached listing by the directory's mtime, which we let lag, and no revocation tells the
mount of a new name that it never asked about. Two cheaper things were in the way of a warm `ls -l`. Each entry in a listing makes the kernel drop
that file's ACL, so a listing now leaves out the entries that the kernel has. And `ls` asks for every file's SELinux label until it hears that the
file system has none.

## Wrong guesses
- **"The first request for a directory's attributes comes from a walk."** It often comes from a `stat` of the mount point, which then keeps them
  fresh, so a mount could go on with short names for as long as it was watched. A warm `ls -l` showed it, with 10,030 requests. Lookups now count too.
- **We gave a short name whenever the lease seemed to end before the gate's timeout.** A lease is counted from a request's arrival, so that was so
  for every answer that had taken 20 ms. Only attributes that have been revoked can belong to another lease, and only those count now.
- **Names in a directory that others are filling were not cached at all**, to spare writers a wait for our lock. A long name causes no such wait.
  Giving them to present names took `ls -l` of 30,000 such files from 88,676 requests to 30,297, and the next one from 90,324 to 112.

## What it gains
A debug build on the directory store, as root except for the night, on 32 cores at a load of 110 to 220. Each figure is one run unless it is a
range, so trust the counts and not the times. Requests are counted by the root's attribute `fuse.requests`.

    scripts/bench [--mount-options long_names] night --tasks-per-second 15 --seconds 70

| | Short names | Long names | Local disk | Aim |
|---|---:|---:|---:|---|
| Requests for a task of the night | 477 | 284 | | 200: **missed** |
| Python's `stat` round 100,000 present names in 100 directories, thousands a second | 14 | 155 to 253 | 419 to 468 | half the disk: **missed in two runs of three** |
| The same, absent names | 37 | 285 to 530 | 392 to 465 | met |
| `ls -l` of 10,000 files, cold: requests, ms | 21,061, 503 | 10,753, 543 | | ten times as fast: **no gain** |
| The second time | 20,031, 368 | 4,099, 159 | 38 ms | three times the disk: **missed** |
| The third time | 20,030, 326 | 20, 101 | 38 ms | |
| After 3 s of rest | 20,031, 667 | 10,029, 330 | 38 ms | |
| A warm `find` of a copy of `/usr/include/linux`, requests | 120 | 120 to 148 | | **no gain** |
| `ls -l` of 30,000 files that another mount is adding to: requests, ms | 150,816, 3,244 | 30,297, 1,094 | | 2 s: met |

What remains of a task is opens, releases and writes (about 150), names that a mount meets for the first time, and attributes: each time that
those are renewed, a caller who does not own the file also asks for its ACL. That same ACL request is all that remains of a cold `ls -l`. A `find`
pays for opening, listing and closing each directory. The mount that had listed and looked at all of the above peaked at 358 MB.
We did not run 10 million names. The bound rests on the client's cache, on a unit test of the ledger and on a test of the kernel's pruning.
