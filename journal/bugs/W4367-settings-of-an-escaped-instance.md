# W4367. The settings of a mountpoint with a dash were ignored

We found it as we tried odd paths under a real systemd. It is fixed.

The unit of `/my-film` is `baton-mount@my\x2dfilm`. systemd takes the name of an `EnvironmentFile` for a pattern, in which the backslash is an escape. So it never found `mount@my\x2dfilm.env`, said nothing, and mounted the whole file system in the place of the volume that was named there.
The rule is that **a file of settings is used or refused.**

No specifier gives the name in a form that a pattern keeps. So the unit first links the file to the name that systemd looks for. The cost is that link in `/etc/baton`.

The case is `settings_of_an_instance_with_an_escaped_name_are_ignored`.
