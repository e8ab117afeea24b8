# W3309: a copy stayed a hard link of its source

## How it showed
An independent test of backups began a target with `cp -al`. `clone --replace --checksum` found every file there already, and a write to the copy destroyed the source. `import` from a mount of the same file system did the same.

## Cause
Nothing asked whether the file at the target was the source's own inode, neither for a name nor in the survey of earlier copies.

## The rule and the fix
A source is never its own copy. `Directory::is_the_very_file` tells, for a clone by the inode's number, and for a mount by its file handle. Such a name is reported, or with `--replace` replaced. Only files with several names are asked about, so it costs nothing otherwise.

## Test
The case `copy_stays_a_hard_link_of_its_source`.
