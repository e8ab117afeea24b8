# H223: reads of a log to which several mounts append took 9 s

The check under faults reported it, on a busy machine. It had followed a growing log by many calls, and [timed them as one](K61-late-failovers.md#late-calls-with-no-fault).

We tried to repeat it with single calls. On each of three mounts, two programs appended, one of them with syncs, one followed the log, and one read it whole. They had three cores of a machine at a load of 190.
In 6,535 calls no read took over 0.4 s, and no call over 0.63 s.

With `sendfile` as well, beside a descriptor that could be mapped, the mounts take turns with the right to buffer ([H25](H25-read-waits-as-a-write.md)). The longest call then took 1.7 s in one run and 3.8 s in another.
A read lease of 40 s did not lengthen that, so it is a queue, and no circle that a timer ends. We changed nothing for this bug, and no longer list it.
