# S7: an inode number could be used twice

## How it showed
A modified client registered a file under the number of one that was partly freed. Root took that file over and synced it, and it was then freed under its name.

## Cause
`Register` asked only that no inode had the number now.

## Fix
A hold remembers which numbers of its delegation have been used, and each is refused a second time. That is logged, so it survives takeovers and follows moves.

## Cost
The store's format changes. Each buffered create logs one more small edit.

## Tests
`no_inode_number_of_a_delegation_is_used_twice_even_after_a_takeover_or_a_move` in the shard's stories, and `a_thief_that_uses_an_inode_number_twice_cannot_have_a_file_freed_under_its_name` in `--test trust`.
