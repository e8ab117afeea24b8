# L4649, L4461, L4462, H4647, S4646, S4650: holders that were overlooked, and bystanders that were not

[An independent test](L4642-what-a-test-of-binds-and-locks-found.md#locks) found four of them, and tells how they showed. The others are what [L4461](L4461-hidden-holders-of-a-lock.md) and [L4462](L4462-children-of-a-shared-lock.md) had left.

## Descendants (L4649, L4462)
The rule is that **a lost lock stops what any holder has started under it.** The guard looked only at ancestors that were noted as takers, and a description has other holders. It now looks at every ancestor whose next in line is newer than a lost lock of a description.
That would read the descriptors of `init` for each change, so the answer "started under no lock" is kept for each child.

An orphan has no such ancestor. But a process that neither leads its session nor has its parent's must have been adopted. It counts as the child of any taker in its process group.

## Hidden holders (L4461, H4647)
We had looked in each place where a description can be, and could not look into sockets, rings or loop devices. So any socket with a descriptor in it kept the machine stopped, and the other two were missed.

Linux can tell whether the file is in use at all (`io/fuse/src/remains.rs`). We mount the dead file system again by its device, and remount it with no change, which drops all unused names. The file's handle then opens only if something still refers to the inode.

| The file | The lock counts as held |
|---|---|
| Is not in use | No |
| Is in use, and we have seen nobody use it | Yes |
| Is in use by a bystander, or Linux has not told | If some socket or ring keeps a descriptor, as before |

### Wrong guesses
- We expected that opening the handle once would expire the name, with no remount. Linux does that only for virtiofs.
- We first knew a bystander's file by its inode number alone. Another cluster's file had the same, and the case of the loop device failed beside other cases.

## Bystanders that were killed (S4646)
A descriptor of `O_PATH` can have no lock, and no longer counts. A mapping is now matched by its node, as a descriptor is.

## One user's ranges (S4650)
Each session may lock 256 ranges when the shard's bound has been reached. Those reserves end at a quarter above the bound, since sessions cost nothing, and must not use up the reserves of credentials.
On a mount where that user has locks, the others are still refused while the shard is full.

## Cost
A lock file that is bound elsewhere, or marked by another program's fanotify, keeps the machine stopped after a crash until that ends or an operator acknowledges it. None of this was run under an old kernel.

## What is left
- **L4462.** A daemon that has called `setsid` looks exactly like the next task, and to stop those was H1001. An orphan whose subreaper is in its session is not known for one either, though `baton run` kills it with its failed task. A child that is older than the lock goes on by design.
- **L4461.** Beside a bystander, a description that only a loop device has is still missed, and so is one in a socket, a mapping or a thread's table of a container. Linux says only whether the inode is in use, and not how often.
- **H4647** stays in that case too: a stranger's socket and a bystander's descriptor together keep the machine stopped.

## Tests
The cases of these bugs in `testing/cases/locks/bystanders.py`, `mistaken_holders.py` and `farm_wide.py`.
