# S16: a change of names that was waiting outlasted a `chmod`

## How it showed
A tester of permissions found it. A user's `unlink` waited for a third mount, which was frozen. Root closed the directory on another mount, or made it sticky, and listed it. Two seconds later the file was gone.
The same held for `rmdir`, `rename`, `link`, `mkdir` and creates. On a local disk, `chmod` takes the lock under which those are judged and made.

## Cause
The kernel judged the directory's mode when the call began, and nothing held the request to that. An attempt after `Raced` was not judged by the mode at all, so it could remove a file that was made after the `chmod`.
The fix of S5 looked only at a sticky bit that was set already.

## Fix
For any user but root, each attempt is judged by the directory's current attributes, unless the kernel has never been told of any others. It carries a digest of their owner, group, mode and ACLs (`Inode::rules`).
If those have changed, the shard answers `Raced`, and the mount judges again. A create then also works out again what it inherits. The digest replaces `Owns::Directory`.

A `touch` by somebody else than the owner, and a change of a `user.` attribute, had the same flaw. They now presume the owner, the group, the bits that allow writing, and a digest of the ACL. The first fix left the ACL out, which we found by reading.
We also found that a `chmod` sent the named entries as its mount had last seen them, and so could bring back one that another mount had just taken out. It now presumes the ACL too.
A tester of names found that a near mount's endless `chmod` then starved a far one's, since each changed the digest. That now leaves out the bits which the mode mirrors (`a_chmod_does_not_race_with_another_but_does_with_a_change_of_a_named_entry`).

`open`, `truncate` and the rule for hard links are judged before the inode is locked on a local disk too, so they can overlap a `chmod` there as here.

## Cost
The wire and the store's format change. Such a request is nine bytes longer for each directory, and so is one that presumes an ACL. Where a directory's mode has changed since the kernel first saw it, and the caller neither owns it nor has its group as the main one, each change reads the caller's status in `/proc`.
A caller that the mount cannot see, is not root, and may write such a directory only by `CAP_DAC_OVERRIDE`, makes its call twice.
A user's change of a file's `user.` attribute first gets the file's attributes.

## Tests
The case `a_waiting_change_of_names_outlasts_a_chmod`, which also checks that a `chmod` that forbids nothing fails no call, `a_waiting_touch_outlasts_a_chmod`, `a_waiting_touch_outlasts_a_change_of_an_acl`, `a_chmod_brings_an_old_acl_back`, and `a_name_stays_if_its_user_no_longer_owns_what_the_client_relied_on` in the shard's stories.

## Attack
A user who may write only by a supplementary group or an ACL ran `tar`, `rsync`, `cp -a` and `rm -r`, and nine kinds of change beside another mount's endless harmless `chmod`. That was on mounts with the defaults, with `buffer_names`,
with witnesses, with a root-squashed credential, and that cannot see their callers. No call failed, and none of the nine took over 0.1 s. The root of a user namespace found [W44](W44-unseen-caller-with-a-capability.md).

With every fast path on, 300 files with inherited ACLs took `chmod`, `touch` and `user.` attributes from two users without an error, and four mounts shared one such file's `chmod` fairly.

After the mend, the far mount's worst chmod took 0.18 s, and three mounts' loops of chmod undid none of 2,300 changes and removals of the ACL, with the fast paths on or off.
