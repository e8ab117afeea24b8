# P303: extended attributes were cached with no bound in bytes

## How it showed
An independent test of a studio's programs ran `ls -l` over 6,000 files with 60 kB of attributes each. A mount with a cache of 32 MiB grew by 368 MiB.

## Cause
The client's cache counted an inode as one fact, whatever it carried.

## Fix
Extended attributes and the targets of symbolic links count by their bytes, as inline data does. So fewer such files stay cached.
The mount still keeps the attributes of each directory and special file that the kernel has.

## Test
`extended_attributes_count_towards_the_size_of_the_cache`, in the client's stories.
