# L4523: doing without one file dropped a whole held snapshot

**Found by** an independent test of mirrors. A snapshot that was held after an adoption lacked one file. `--give-up`, which the error advised, dropped it with the last copy of all other files.

**Cause.** That option both accepted a lack and ended a hold.

**Rule.** Nothing drops the last copy but an operator who asks for that.

**Fix.** `--give-up` only accepts a lack, and `--release` ends a hold. `restore --list` shows both states of one snapshot.

**Cost.** One more option.

**Test.** `testing/cases/play L4523`.

**Other options.** Letting a first `--give-up` accept the lack and a second end the hold would drop the snapshot when a failed command is repeated.
