# W214. A mapping got `SIGBUS` in a page that another mount had synced

It came with [the gate on reads](../read-gate.md), and [the check](../check-of-the-rules.md#w214-a-fault-passes-no-gate) found it in one run of thirteen.
It is fixed wherever the mount is asked anything. What is left is an error that shows no byte, and no size can end it.

## Cause
`filemap_fault` compares its page with the kernel's size before all else, and fails without a request. The gate holds up calls, and no faults. That showed in two ways.

1. **After a wait.** A copy from a mapping waited in a fetch until its mount was in touch again. The fetch was answered at once, and the catch-up came up to a quarter of a second later. So the copy ran into the old size, on a mount that could have known better. This is what broke the check with seed 9102.
2. **With no request.** The mount is still cut off or frozen, and the first page that is touched lies wholly beyond the kernel's size. The check concedes this one.

At first we took both for one bug, and thought that only an invented size could mend it.

## Fix
A fetch of a file in doubt asks for the attributes, and raises the kernel's size before it is answered (`Fetching::show_size`). A fetch of a trusted file pays one look at its cover.

## Why the second stays
A fault beyond the size consults nothing but the size. So while the mount cannot know whether the file has grown, it has these choices.

| Choice | Outcome |
|---|---|
| The last true size | The touch fails, with `SIGBUS` or `EFAULT`. That is how a mapping reports every error, and no byte or size is wrong |
| A greater size, even for mapped files only and behind the shut gate | `FIONREAD` and `statx` with `AT_STATX_DONT_SYNC` show it, with no request and past no gate, and it then goes back. `invented_size_is_shown` fails that way on e4e4725c. That is a wrong answer against B4, in place of an error. An `O_APPEND` write takes its offset from it too. And no size is great enough, since `mmap` tells us nothing of its length |
| `FAN_PRE_ACCESS` | Only file systems that set `SB_I_ALLOW_HSM` get it, and FUSE does not |
| `userfaultfd` | Only a process itself can register its memory, and not that of a FUSE file |
| Stop every process that has the file open or mapped, for as long as the outage lasts | Their other calls would wait too, against D16, and a copy that is already in the kernel would go on and fail |
| Have the sync wait for the silent mount | B7 and B10 forbid that |

A program meets it only if it touches a page beyond every size that its mount has shown. One that learns the size by `fstat`, `lseek` or `read` waits there, and then finds the page.

## Tests
`mapping_that_waited_through_an_outage_ends_at_the_old_size` failed for both of its read-only descriptors before the fix. `mapping_on_a_frozen_mount_gets_sigbus_in_a_synced_append` is expected to fail.
