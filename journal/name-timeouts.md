# How long the kernel keeps a name

## The problem
To drop a name the kernel must lock its directory, even to mark the name as expired, and a call that waits for the cluster may hold
that lock. Then only the name's timeout lets another client's change go on. We had [closed five ways into that wait](fuse.md#names-and-the-directorys-lock),
and then shortened timeouts for a minute after each sign of trouble. The first collision still cost up to a read lease, and with a
server's fault in the same call the independent check saw the bound passed.

A test now makes the collision on purpose: a lookup holds the lock while it waits for a frozen writer. With a lease of 60 s, another
mount's `mkdir` took most of a minute.

    cargo test -p baton-testing --test posix a_change_does_not_wait

## Options
| | What happened |
|---|---|
| Raise the kernel's epoch (Linux 6.16) when a notice has been stuck for 5 ms (`44fb13f`, removed in `1e13d2e`) | No wait. But it drops every name outright, and the same test lost a `tmpfs` mounted in an unrelated directory. A container's bind mounts would go likewise |
| Walk to the name ourselves and answer `ESTALE`, so that the kernel's second try asks about it without the lock | Not built. It is three round trips a name, and the recall of a listing takes thousands; an absent name also ties up a thread |
| Acknowledge at once, and hold every walk at the directory's permission check until the names are gone | Not built. The lock's holder makes the same check, and we cannot tell it from a walker |
| **One short timeout, always** (`1e13d2e`) | Holds on every kernel and without root, whoever has the lock and why. It replaced 72 lines of wariness |

Attributes and pages keep the whole lease, since dropping them takes no directory's lock. An expired name costs a round trip to the
mount, which answers from its own cache; no server hears of it.

