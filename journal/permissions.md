# Permissions at the servers

## The problem

Until now only a client's kernel checked modes. With nothing but a root-squashed credential, root on an unmodified mount could read another user's file of mode 0600,
empty a directory of mode 0700 or a sticky one, rename root's directories away, and make a program that runs as group 0. The servers refused only what would plant
something that runs as the *user* root. A credential could not be confined to some users either.

There were three questions: how a shard learns who is asking, how a rename is judged when its four inodes are on different shards, and how a descriptor
keeps its right to write when opening a file sends no message.

## Who is asking

| Design | Why not, or why |
|---|---|
| Each request carries a user and groups, as in NFS | FUSE gives only the primary group, so the mount would read `/proc` for every change, and could not in a container. Buffered changes would each have to remember their caller. And it buys nothing, because a modified client names whichever user suits it |
| The servers look a user's groups up | They would need the studio's directory service, and a change would wait for it |
| A shard asks whether *any* user of the credential could do it | Nothing is added to a request. It is exactly as strong as the first design against a modified client |

We built the last. An honest kernel has already checked the real user, with all of that user's groups, so the shard's check never refuses what the kernel has allowed a listed user.
The kernel lets only root through, so the client library runs the same rules once more for root's calls, with `nobody` as the only user. The rules are one module without I/O,
`protocol/src/permission`, which the shard and the client share.

It follows that a credential with no list protects only what belongs to root. That is true of NFS too, and [security.md](../docs/security.md) says so.

A shard never refuses an owner for want of the owner's own bits. The owner could change the mode first, and its mount may be buffering that very `chmod`.

## A rename across shards

The coordinator judges the directory that it owns, and turns what it needs of the other inodes into steps of the transaction. One rule needs two inodes at once: a name in a sticky
directory may be replaced by the owner of the directory *or* of the file. We could have passed a flag from one participant's vote to the next one's command. Instead the client says which of the two it relies on,
as it already says what each name leads to, and each participant checks its own share. A client that did not expect the sticky bit gets `Raced`, and looks again.

## A descriptor's right to write

A write through a descriptor must never be refused for the file's mode. But a client asks for its grant only at the first write, and by then the file may have another mode or owner.
The test `a_descriptor_writes_on_after_its_file_is_taken_from_its_user` fails with `EPERM` on 3dd44ad for that reason.

| Design | Why not, or why |
|---|---|
| Take the grant at `open` | It recalls another mount's buffer, and waits out a dead writer, for a program such as SQLite that may only read |
| Log a hold that says "opened for writing" | Two logged changes for each open. The hold ends if its mount is frozen for a write lease, and the right with it |
| Ask when the inode is revoked | A frozen mount misses the revocation |
| The shard signs a **permit** for this session and this file | One round trip and nothing logged. No shard remembers it, so moves, takeovers and lapsed leases cannot lose it |

We built the permit. Its key is derived from the certificate authority's. A modified client can keep a permit for as long as its session lasts, which is no more than it could
do by keeping the descriptor open. A file's creator needs none, because it has a grant from the start. So a render that only creates files pays nothing, and one that opens an old file for writing
pays one request. A credential that may act as root is not checked, and pays nothing either. We did not build the other three, and these costs are counted, not timed.

## What we had wrong

At first a squashed root was checked only against the file that it opened, so it could still read a file of mode 0644 in a home directory of mode 0700. The kernel walks through cached names without asking,
and to fail root's lookups would make it drop those names for every user. So the mount checks the way afterwards, from the directory in which the kernel last found the file up to the root.

We also meant to refuse a write to a file that is setuid to somebody else, unless the client had cleared the bit. But an honest write can race with root's `chmod u+s`, and would then be refused for
the file's mode. So the shard clears the bit itself, as a local file system does.

A second reading, by somebody who had not written the rules, found these holes. Each was shown by a test before it was closed.

| Who | Could | Because |
|---|---|---|
| Any client that may write one directory | Give *any* directory a new parent, and so corrupt the tree | It exchanged a name with itself. The first step made the name lead to the forged entry, and the second then found what it expected |
| The same | Link root's setuid program out of a locked directory | A link asked nothing of the file. At first we left the rest of `fs.protected_hardlinks` to each machine, until links proved to be [a way to stall readers](hostile-clients.md#what-a-second-look-found) |
| A directory's writer | Take its setgid bit | The exception for writes did not ask whether it was a file |
| A file's writer | Truncate it and leave its capabilities | Only a flush dropped them |
| Any client | Have a removed file freed before its readers had taken holds | That needed a hold, and not a grant |
| A squashed root | Read `user.` and `trusted.` attributes, set `security.` ones, backdate others' files, and write to a user's program and leave it setuid | The kernel's checks of these were not made again for `nobody` |

Random calls by several users, made side by side on a local file system, also found honest users refused: we asked for the right to search a directory where Linux asks only for the right to write it.
