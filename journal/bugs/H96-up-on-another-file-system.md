# H96. `baton up` of an old directory joined another file system

## How it showed
We found it by reading, and showed it on real processes. A trial's URL had come to lead to production, as it does with another `CEPH_CONF`. `baton up` enrolled the trial's servers there, with addresses on loopback. No server ever leaves a roster.

## Cause
An old directory looked for a running cluster only among the servers that had the names of its own ([H85](H85-up-of-an-old-directory.md)).

## Fix
It refuses a store whose roster has servers, and none of its own.

## Cost
None. A stopped file system that another directory has served has the same names, and `up` still starts on it, as that of a new directory would.

## Test
The case `up_of_an_old_directory_that_finds_another_file_system`.

## Attack
An honest up still worked on a running cluster, after down, after adopt --in-place, and when repeated after a first try that was refused because the store was in use.
