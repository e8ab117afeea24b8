# H4: with a root-squashed credential, a rename or link was tried again for ever

## How it showed
A rename into a directory that another mount had removed never returned, nor did a link of a file that had just lost its last name. The mount's other renames waited behind it.

## Cause
For such a credential, a step that checks permission goes ahead of each real step. For an inode that is gone it answered `Raced`, which tells the client to look again and repeat.
The real step would have answered `NotFound`. The client's own check of permission did the same.

## Fix
Both checks pass over an inode that is gone. Each such inode has a real step too, which refuses as it does for any other credential.

## Cost
None.

## Tests
`a_squashed_client_hears_that_a_file_or_directory_is_gone_as_any_other_does` in the shard's stories, and the cases `rename_into_a_removed_directory` and `link_of_a_file_that_is_being_replaced`.

## Attack
Each place that answers `Raced` was read for a cause that a second look would not remove, such as a sticky bit that client and shard judge differently. None was found, nor did some thousands of seeds with `--squashed` hang.
