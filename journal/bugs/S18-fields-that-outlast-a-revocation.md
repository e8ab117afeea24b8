# S18: attributes and dates that root could not undo

## How it showed
By going through the requests' fields, and then in stories. It takes a root-squashed credential.

- A shard took any bytes as the name of an extended attribute. One with a NUL, or of over 255 bytes, can be removed by no system call. Nor can a `user.` attribute of a symbolic link, whose mode let anybody plant one on root's.
- It took any bytes as an ACL. Linux fails every check of permissions with one that it cannot parse, or that is longer than a page.
- A buffered create says when it was made. With the latest of all dates, the directory's ctime could never rise again, so backups would miss every later change.

## Cause
Only the kernel of an honest mount checked these.

## Fix
For such a credential, a shard takes only the names that Linux lets an ordinary user set, and only ACLs that Linux can read. A create is dated no later than twenty years before the latest of all dates, which no clock of Linux reaches.

## Cost
Where pages are larger than 4 KiB, a root-squashed mount can set no ACL of more than 511 entries.

## Tests
`no_attribute_can_be_planted_that_linux_would_choke_on_or_could_not_remove` and `the_date_of_a_buffered_create_cannot_stop_its_directorys_times_for_good`, in the shard's stories.

## Attack
At first a create was dated a day ahead of the shard's clock at most. If either clock was further off, times that the creator had shown went back, as in the simulator's seed 7102702 with `--squashed`.
The test is `a_buffered_create_keeps_its_date_however_wrong_a_clock_is`.
On an honest root-squashed mount, `setfacl`, `cp -a`, `tar --acls`, an empty default ACL and an attribute's name of 255 bytes all worked.
