# Names without watching threads

## The problem
An answer enters the kernel's cache only when the waiting thread runs. A notice that comes first finds nothing, and the old answer then settles
in. We used to watch such threads in `/proc`, and took any sleep, or 200 µs of processor time, for proof that they had got that far. That was a guess:

- A thread that sleeps *while* it takes an answer in, to drop a file's pages, put an hour back on a name that another mount had replaced.
- One starved thread held up walks through other directories, for up to 31 s.
- A caller in another pid namespace could not be watched at all.

A second guess lay beside it. To clear a directory's names before our own change, we answered `ESTALE` and remembered which threads were on their second
try. That spent the only retry that Linux gives, so two users who opened one new log could see the error.

## The rule
The notice for a name waits for the directory's lock. So it comes after every answer that is taken in under that lock, however late the thread is. Only a
revalidation is taken in without it, and a lookup can be one only if the kernel already has the node. **So such a lookup gets no timeout that a notice must end.**

| What else could end a late thread's timeout | Why not |
|---|---|
| Take the thread's next request as proof | It is exact, but a thread that goes on into a submount sends none, and unseen callers are all thread 0 |
| Drop the name outright | It detaches what is mounted there, and a directory's dentry comes back under its next name |
| Renew every name by a listing of our own, short ones too | Not built. It is at least three requests for each busy directory four times a second, and the mount would often be busy just when somebody unmounts it |

Where names are **long**, the mount lists a directory itself once a name has been revalidated three times, and answers with just the names that are wanted.
A revalidation that ends after that listing undoes it, and a busy name always has one under way, so a second attempt holds walks for up to 10 ms.

Where names are **short**, a revalidated directory or a hot file gets 0.25 s as a lease of its own, which a revocation waits out. We call that name
*loose*. It is the one place where a healthy mount relies on a margin, of 0.65 s. The same serves kernels whose notice is unsafe: those without
the expire-only flag, and Linux 6.19 to 7.1, whose notice missed absent names. The mount tries that at its start. We could boot neither kind. [Loose names have since been removed](bugs/W10-loose-names.md).

## One gate for every name
Short names now use [the gate](long-names.md#the-gate) too, and so do our own changes. While a change is in our hands, its thread has the lock and is asleep, so
every request at that gate is a walker's. Nothing is sent back with `ESTALE`, and the record of second tries is gone. A mount that cannot read stacks holds
a lock's holder along with the walkers, but only until the short names time out.

**A slow change** kept its gate shut for as long as it had the lock, which was 17 s behind a dead mount. Now the mount's own thread walks to each doubtful name,
and we refuse *it* with `ESTALE`. Its second try trusts no name, so it drops or revalidates that one without any lock. The change's lock proves that no late thread is left.

**A directory with a new parent** is moved by the mount's own thread, under a made-up name, while the caller's lookup waits. The caller's part is then a move
within one parent, which cannot fail. After 100 ms it gets a stand-in instead. This replaced the table of system calls by which we guessed who could afford a failure.
`getcwd` can show the made-up name between the two moves. We counted that as a defect of ours, but it lies wholly within the time in which `getcwd` gives the old path, which Linux forces.
The real name cannot be used, since the waiting lookup has it in hand, and to answer that lookup first would put every `chdir` into a stand-in.

## Attributes
The kernel ignores attributes that a notice has overtaken, with three exceptions:

- It believes the answer to a change. Those now get no timeout.
- A notice for an inode that a late thread has yet to make finds nothing, and says so. We repeat it until it does, or the lease ends.
- On Linux 6.1, an inode that is evicted after the notice loses that memory. So a known inode gets no timeout under a new name, which is when that is likely.
  It remains possible if one file is evicted, revoked and taken in late all at once, under the same name.

## What the model found
The model now drives the mount's own steps (`duties.rs`), and knows listings, evictions, slow renames and a directory that moves. It found these in our new design:

| Seed | What was wrong | Remedy |
|---:|---|---|
| 11, 267 | We believed that we knew each directory's name. But the kernel ignores a revalidation that names another node, so a rename moved another dentry than we thought | Keep every possible place |
| 52 | A rename carried a name that another mount had just replaced, with its hour, to a walker that was already past the gate | Compare with the truth before answering |
| 1124 | A revalidation between our answer to a rename and its thread's waking gave the old name a timeout, which moved along | No loose name until the lock has changed hands |
| 1751 | A slow lookup moved a directory within its parent, with the timeout of its true name | A stand-in while it is promised elsewhere |
| 27 | Expiring a name with the wrong node unhashed it and left its hour, which the rename brought back | Use the newest node |
| 1025 | A loose name that a rename had carried was under no lease in its new place | Take one, or wait |

Those seeds belong to the model as it was then. Afterwards 2,000 seeds of each kind of name passed. Each of 17 duties that is left out on purpose is noticed, the
late revalidation and the late walker on a moved directory among them.

## What it costs
Requests from the kernel, with `buffer_names`. The machine was loaded and the builds differed, so we give no times. The nights ran in pairs, and vary
with the directories that the balancer moves.

    scripts/bench --mount-options long_names,buffer_names night --tasks-per-second 15 --seconds 40

| | Long names, 3dd44ad | Now | Short names, 3dd44ad | Now |
|---|---:|---:|---:|---:|
| A task of the night | 294, 365, 314 | 294, 299, 301 | 512, 478 | 568, 501 |
| `tar -x` of 792 names | 7,546 | 8,282 | 7,493 | 8,285 |
| `rsync -a` of them | 17,452 | 15,781 | 15,377 | 15,708 |
| `rm -rf` | 4,693 | 2,624 | 2,809 | 2,759 |

`tar` pays about one request a file, which we put down to the answers to changes having no timeouts.

The mount's calls on itself also keep it busy, and the independent check once saw `umount` fail with `EBUSY` after its load had ended. We could make those calls
through a private copy of the mount. But Linux syncs only when the last copy goes, so an `umount` during such a call would succeed with nothing stored.
An error is better than that, and the package has a helper for `umount` that tries again.

## Wrong guesses
- **"Debian's 6.1 has no expire-only notice."** It was carried back, and the kernel offers it in the handshake.
- **We reached directories by their file handles.** The kernel expires the name of whatever a handle opens, so each renewal cost the directory its own name, and
  so on up to the root: 1,560 listings in one night. Renewals now go by path.
