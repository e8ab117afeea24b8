# Where the kernel thinks that a file ends

## The problem
The independent check saw a `read` return end-of-file after another mount's write had returned, once in 950,000 calls. Later it saw
bytes that had been truncated away, once in 1.5 million.

A read through the page cache stops at the kernel's own idea of the size. The kernel asks us first, but **ignores the answer** if
anything has touched the inode since it asked: a notice, a write, or another thread's reply. The read then goes on with the old size
and the old pages. And it **believes** the size in the reply to a `chmod` or `link`, however old.

## Options
| | For | Against |
|---|---|---|
| Never read through the page cache | Exact, and far less code | A round trip for each `read`: 4 KiB reads ran at 55 to 68 MB/s, against 1,100 to 1,700 (`dd`, with and without `iflag=direct`). A texture set larger than the mount's own memory is fetched again |
| Hold back every other reply on the inode while a reader asks | No new mechanism | Revocations would wait for readers, and a reply already sent cannot be held |
| Keep bounds on the kernel's size, and correct it by means that it cannot ignore (kept) | Costs nothing while a file is quiet | Rests on two odd tricks |

Files that are open for writing or contended take the first way anyhow. The rest is for a reader that opened a quiet file.

**Longer.** A notice that stores bytes also raises the size. We first stored the file's true last byte, but that could land on a
newer one. Now we offer a byte at an address that cannot be read: the size is set, and then the copy fails. A test pins that order.

**Shorter.** No notice does that. The mount opens its own inode by file handle, makes the kernel ask, looks at what it then believes,
and repeats until the two agree. That takes root; without it nobody reads through the page cache.

## Wrong guesses
The first fix (`6f59fee`) closed one race of five. What found the others was to stop waiting for a rare failure,
list everything that can touch the inode, and run each of those in a loop beside a reader (`posix/coherence.rs`):

| We had assumed | A test aimed at it failed | Fixed |
|---|---|---|
| Only attributes shorten a file (a short read does too) | when the fix is taken out | `6f59fee` |
| Our own write has lengthened the file once we answer it (only once its thread runs) | at append 52 | `a316372` |
| An old reply to `chmod` is ignored like any other | when the fix is taken out | `a316372` |
| After a truncate the kernel drops its pages by itself (not if it ignores the reply) | at truncate 132, with old bytes | `a13c6d2` |
| Dropping them is then enough (a short read can be ignored too) | at truncate 461, with zeros | `a13c6d2` |

    BATON_LARGE=15000 cargo test -p baton-testing --test posix coherence

Two guards rest on reading the kernel alone, since no test failed without them in the runs that we made: dropping the zero-padded
last page before a greater size is told, and setting the size right for `SEEK_END`.

## A mapping past the old end
We had taken the kernel's size for a matter of reads alone. Then random calls on two mounts, checked against a model, lost 15 stored bytes. Another mount had appended,
and the last page was fetched with the new bytes in it. A mapping can store into all of a page, but the kernel cuts the write-back off at the size that it believes. `stat` was no help, since the caller gets even
an answer that the kernel ignores. A process that marked each record as another mount appended it lost 507 marks of 2,811, and got `SIGBUS` 154 times. Now it loses none of 2,232, and gets none.

A fetch of a page that can be stored into, and a `stat` of an open file, now raise the size first. But the notice goes on to wait for the last page, which the fetch has locked.

| Option | Verdict |
|---|---|
| A notice that stores no bytes, and so takes no page | We built it. Linux 7.3 accepts it and leaves the size alone |
| Send the notice after the answer | A store and its `msync` can come first |
| Have each write to a file that is open elsewhere wait for that mount | Exact for the further pages too, but no such write could be buffered |
| *Chosen:* send it, and look at the inode until the size has risen | Exact where the mount can look. Elsewhere it [waits 50 ms](../docs/limits.md#reads-writes-and-mappings) |

With a marking process on both mounts, 7 marks of 31,000 were still lost. Some were in [a page that outlasts a write because both mounts are storing](stores-in-order.md#what-is-left). The others were on the appender's own mount,
where a write that had not yet returned took out the stores of a write-back, although their page had been fetched with its bytes in it. It now spares those.

## Zeros during a truncate, which stay
A `read` that races with another mount's `truncate` can get a page that we answered short, and the kernel padded, while it still
believes the old size. We tried holding each short answer until the kernel's size had been seen to fall (`c7dbb56`, with a test;
removed in `4b8aff7`). The test still failed in every run. Its trace showed the next race: an older and greater size, told to another
reader, landed after the padded page. And by our reading of the kernel, a reader that sleeps on one page keeps those before it and
looks at the size afterwards, where we cannot see it. The first version also made a read wait 5 s for its own locked page, which the
independent check caught.

ext4 has the same race. With one process writing 10,000 bytes and cutting them to 100, 143 of another's 9.2 million reads had zeros.
`O_DIRECT` avoids it here.
