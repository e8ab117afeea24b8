# P4365. The page, the mirrors and the alerts did not work as packed

An independent test that followed the manual found these. They are fixed. The rule is that **the manual's steps give units that work, and are safe.**

| What was wrong | Fix |
|---|---|
| The page and the mirrors run as `baton`, and could not read a credential that was root's | systemd gives them a copy, as it does a keeper. So they take a renewal only at a restart. Settings that name another file, or none, work as before |
| The unit put the volume's name after `?conf=FILE` | `run-mirror` puts it before |
| `/metrics` was on loopback and shut, and mirrors and mounts had none, so no alert could fire | All serve it on every address, with a password that the package makes |
| The manual left Ceph's keyrings readable by everybody | It makes and installs them for one user |

`--metrics-open` would have shown the names and sizes of volumes to the whole network. One fixed port would have kept a machine's second mirror from starting, with no alert, so each instance is given its own at its first start.

The cost is a listening port for each unit of a new installation. The cases are those of P4365 in `mounts/systemd.py`.
