# L676: a backup from before an adoption was served

## How it showed
A store was backed up, adopted and worked on, and then the backup was put back into it. Servers with all their notes served it, and a synced file was gone. An independent test of stores that go back found it.

## Cause
Notes are found by the file system's id, and `adopt` draws a new one. The backup agreed with the notes of its own id.

## Fix
A server that accepts a store leaves an empty file beside its notes for each id that the store has had before. It does not start on such an id at that site. Another `adopt` draws an id that has no such file.
There is one such file for the site and one for the URL, so a backup in a new folder or pool is refused too. Each names its last heir, so that a second restore buries the first.
A drill that is served beside its running original buries nothing at the URL. The first form of the fix lacked that exception.

## Cost
A file for each adoption. By our reading, a server that has served a drill under production's name and with its disk refuses production if both have one site, as a bucket and its copy at another endpoint do. It writes nothing to the store, and names the file to delete.

## What is left
Only a server that has started since the adoption knows, and it stops no other.

## Tests
The cases `backup_from_before_an_adoption_is_put_back`, `backup_from_before_an_adoption_in_a_new_folder` and `stores_that_a_restore_has_replaced_come_back`.
