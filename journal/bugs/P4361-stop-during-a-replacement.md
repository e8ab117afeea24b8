# P4361. A stop that met a replacement left the mount running

We found it by reading, while we fixed L3701. It is fixed.

The old process looked at no signal while it handed over, and then ended with 0. systemd took that for the end of the mount. So a stop or a shutdown during a reload left the new process outside its unit, with nobody to wait for it.
The rule is that of L3701: whoever stops a mount waits until it has saved everything.

A signal to stop now ends the offer. If the heir has already taken over, the old process passes the signal on, and ends only after the heir. The cost is that such a stop takes 10 s longer, since the heir waits so long for the old process.
A signal in the last instant before the old process ends is still lost, but by then the heir has told systemd that it is the main process.

The case is `stop_during_a_replacement_leaves_the_mount_running`.
