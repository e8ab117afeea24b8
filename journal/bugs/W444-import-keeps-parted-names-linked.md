# W444: an import left two names linked that its source had parted

**Found by** an independent test of the operator's tools.

**How it showed.** Between two passes, one of two hard links was replaced by a `cp -p` of it. The last pass said that both were there already, and a later write to one name overwrote the other.

**Cause.** Nothing noted which file of the source a copy with several names stands for.

**Fix.** It stands for the first file that meets it. For any other it differs: that is reported, or with `--replace` replaced.

**What it costs.** A lookup, and two rows of a temporary table, for each such copy.

**Test.** `source_has_parted_two_names`.
