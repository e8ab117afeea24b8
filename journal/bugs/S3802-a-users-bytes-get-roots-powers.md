# S3802: `--replace` gave root's ownership and setuid bit to a user's bytes

## How it showed
In an independent test of the access rules, a user made a file with the size and the time of root's missing program. `restore --replace` only changed its owner and mode.

## Cause
A file that looked like its source got the source's attributes in place, whoever had written it.

## The rule
No inode that the command has not made gets another owner or group, a setuid or setgid bit, or a capability.

## Fix
`Attrs::may_be_given_to` says so, and any other such file is copied anew. `--checksum` would not do, since she can write through an old descriptor afterwards.

We thought of deleting the change in place altogether. A `chmod -R` on the old filer would then have the last pass copy the whole show again.

## Cost
After a `chown -R` or `chgrp -R` of the source, `--replace` copies those files again.

## Test
The case `users_bytes_get_the_owner_or_the_powers_of_their_namesake`.
