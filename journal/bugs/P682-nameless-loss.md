# P682. The loss of a nameless file cannot be acknowledged by its directory

An independent test of the fix of L640 found it, and that fix caused it. It is open, and has no test.

A removed but open file in `DIR` loses a write. `losses DIR --acknowledge` now ends only the losses that it finds by name below `DIR`, so this one stays, and fails `syncfs` and a rename of `DIR`. We kept the fix, since L640 lost data.
