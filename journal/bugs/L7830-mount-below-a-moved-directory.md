# L7830: a mount below a moved directory is now and then detached

## How it showed
`a_working_directory_takes_along_what_is_mounted_below_it` failed in a full run of the suite on a busy machine. A tmpfs is mounted below a process's working directory, and another mount moves that directory. The process had its new path, and the tmpfs was gone.

Eight at a time on four busy cores, it failed 3 of 80 runs on `473f4427` and 1 of 80 on `43eda29a`. We did not run 0.3.0.

## Cause
It is not traced. Linux detaches what is mounted below a name that it finds stale. [The fix of W9](W9-moved-working-directory.md) keeps the watch from dropping the old name, so we suspect a revalidation of that name which comes between the revocation and the watch's move.

## Fix
None has been tried. The test is unchanged, and is allowed to fail with that symptom.
