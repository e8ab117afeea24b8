# P4364. An upgrade stopped at a question on every configured machine

An independent check of what we assume of dpkg found it. It is fixed.

The settings in `/etc/baton` were conffiles, which every operator edits. A release that changed even a comment made dpkg ask, so an unattended upgrade failed, and the answer "yes" put the example's servers in. A removal also left the units enabled.
The rule is that **the settings belong to the operator.**

The package now has them as examples in `/usr/share/batonfs/settings`, and copies each only if it is missing. Those of an earlier release stay as they are. A removal stops and disables the units, and a purge deletes the settings.
To restore the old comments would have mended the upgrade from only one release.

The cost is that a new default reaches no machine that is already set up. The case is `upgrade_over_edited_settings_asks_a_question`.
