# S620: another mount's `chmod` was ignored beside a writer

## How it showed
An independent test of the clients found it. After `chmod 600` had returned on one mount, a stranger opened the file on another, if anybody was writing it. After `chmod 666` that user was refused.

## Cause
Linux ignores attributes that a write or a notice has overtaken, and then checks permissions by the mode that it had. We made sure only of a new owner.

## Fix
No request for attributes is answered with a new mode until the mount has seen that the kernel has it (`show_mode`). Meanwhile each write first lets the mode in, for up to 50 ms, so that writes cannot overtake every answer.
At first the call got `ESTALE` if the kernel ignored a hundred answers. That was [P683](P683-estale-beside-a-size-change.md).

To judge `open` in the mount would have left the false refusals, `access` and `execve`.

## Cost
The first look at a file after another mount's `chmod` takes about two more requests of the kernel.

## Tests
The cases in `security/busy_files.py`. Both failed before.

## S667
An independent test of the fix of W483 found the same with no writer: beside links and renames of the file, or new names in the directory. The notices of that fix had made it more frequent. `show_mode` mends it too, and both of the finder's cases pass.
