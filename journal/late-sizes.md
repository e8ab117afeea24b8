# Sizes without watching threads

## The problem
The kernel takes over the size in the answer to a `chmod`, `link`, `truncate` or `write` whenever the waiting thread next runs. If we have raised the size meanwhile, that puts the old one back.
[We used to](file-size.md) watch that thread in `/proc`, and took any sleep or 200 µs of processor time as proof that it had run. That is a guess, it gave up after 0.25 s, and it saw nothing in a pid namespace.

## Three proofs
Such an answer is **late** until one of these holds. A late answer delays only those who are about to rely on a different size.

| Proof | Cost | Why it is not enough by itself |
|---|---|---|
| The same thread sends another request, or any thread sends one for which it holds the inode's lock | None | None may come |
| We get the inode's lock ourselves, by removing an attribute that no file has | A call on our own mount | `lseek` to the end asks for the size with that lock held, in the same request as a `read` does without it |
| We look at the inode, and find the answer's atime, which we made wrong by a nanosecond or two | A look before the next attributes are told | Only an open file's answers are marked, and a write's answer has no atime |

We first built only the first two, and told `lseek` from `read` by its system call. In a pid namespace, where the mount cannot see that, the test that changes the mode beside its readers failed at once. Hence the mark.
If all three fail, a caller that is known to be reading waits, and any other gets `EAGAIN` after a second. A mount that may not open files by their handles has only the first proof, which [the limits](../docs/limits.md) say.

A `stat` waits only a second for the mark. So a thread that is kept from a processor for longer, while the file grows by a write that is not synced and a mapping stores into the new part, can still make the kernel throw those pages away.

`cores/kernel-cache/tests/sizes.rs` runs the bounds against a model in which any thread stalls at any step. It found three mistakes in our first version, each within its first 700 seeds, that no test on a real kernel had shown.

## The answer to a creation
The kernel takes over the size in the answer to `CREATE` in the same way, but with the directory locked and not the file, so the second proof was unsound for it. It was no theory. With a creator that was starved
of its processor, and a second name from another mount, a mapping lost its store in 7 runs of 10.

Rather than teach the bounds a second kind of late answer, we keep such answers away from open files. An open by another thread first passes the directory's lock, unless the created handle has been used.
That costs one notice. And a `CREATE` that finds a file which is open here under another name gets `ESTALE`, upon which the kernel looks the name up and opens it as usual.

## The padded page
A reader finds the last page, and looks at the size a few instructions later. If we drop that page and raise the size in between, it copies the padding. Watching threads never covered this, because a reader that finds the page cached
sends no request. Nothing can. What we could remove is the long form of it: the notice that raises the size leaves an empty page, which a reader fetches by itself and holds while it sleeps. We now drop that page, so
the fetch is a read-ahead, after which the reader looks the page up again.

## The rollback
After a failed asynchronous write the kernel truncates the file to the size that it believes, by the very request of `ftruncate`. We told them apart by the caller's stack, and took an unreadable one for a rollback. Now:

| The size asked for | We |
|---|---|
| is none that the kernel can believe | truncate, and read nothing in `/proc`. This is nearly every truncate |
| is that of the caller's `ftruncate`, by its system call | truncate |
| is the file's size | do nothing |
| is any other | set the kernel's size right and answer `EINTR`, or `EAGAIN` the eighth time in a row that this has not worked. We first gave up at once, and the check met that in two of three full runs on a starved machine |

Our first version lost a synced append in the independent check. We had asked what the kernel believes *now*. But the rollback reads the size and then sends its request, and a catch-up can raise the size in between. So a size is
ruled out only by an answer whose thread had the lock before, or by our passing the lock since. We found that by reading, and the model now shows it; 1,500 tries on a real kernel did not.

`ftruncate` asks for `security.capability` first and the rollback does not, which tempted us. But in a pid namespace nothing ties that request to the truncate that follows.

## Sizes that are too great
One thread made random calls on two mounts by turns, and compared each answer with a plain array. It and some cases by hand found these:

| What was wrong | Why | Remedy |
|---|---|---|
| `splice` and `copy_file_range` gave zeros beyond another mount's truncate, within three tries | A catch-up only raised the size. We had trusted the short read to lower it, which any write makes the kernel ignore | A catch-up and an `open` lower it too |
| So did `read`, on a squashed mount whose root `nobody` cannot list | The mount refused its own probe, which opens the root | It knows its own threads, by `tgkill` |
| The probe failed once only a bind mount was left | It knew one path | It looks in `mountinfo` for another |
| An unseen `ftruncate` up to the file's old size gave `EAGAIN`, and without a probe for ever | Nothing lowered the kernel's size, so every try could be a rollback | Raise that size by one byte instead, unless that could mislead a reader whom we can keep right |

Lowering a size costs about 4 requests at an `open`, and 9 at a catch-up, only after another mount has shortened the file. Our first version kept trying while a truncate of
our own made the kernel deaf, and two mounts that truncated one file fell from 3,150 truncates each in 5 s to 47. It now leaves the size to that truncate's answer, and they made 2,100, on a machine whose load varied.

We also found that a `read` into a shared mapping loses its bytes if the page is dropped while it is pinned. Nothing tells us of the pin, and the kernel itself drops pages in `mmap`, so that is [a limit](../docs/limits.md#reads-writes-and-mappings).
