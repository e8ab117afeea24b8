# U35: a directory store keeps all heads in one folder

**Open.** A reading of this journal found it.

## How it shows
Without `large_dir`, ext4 refuses a new name in a folder whose index is full. The store then counts as full.

## Why it stays
To spread the pages over folders, as the blocks are, changes the stored format. The manual now names the feature.

## Test
The case `folder_of_pages_is_as_large_as_ext4_allows` is expected to fail. It lowers the limit by a mount option.
