# W15: a directory showed its old mode after `chmod` had returned

## How it showed
With `-o buffer_names` and a refused log, another mount saw 755 after `chmod 700`.

## Cause
A directory's attributes are shown even while another mount keeps changes to it, since every path needs them and only its times were thought to be behind. But its mode, owner and group were buffered too.

## Fix
`chmod` and `chown` of a directory are never buffered.

## Cost
With `buffer_names`, each waits for the directory's buffered creates, and for one append.

## Tests
`a_directorys_mode_is_never_buffered` in the simulator's stories, seed 7028678 with `--buffer-names`, and the case `mode_of_a_directory_that_is_kept`.
