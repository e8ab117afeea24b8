# L640: `losses DIR --acknowledge` ended losses elsewhere

**Found by** an independent test of the operator's tools.

**How it showed.** After a shot with thousands of directories was acknowledged, an incomplete frame of another could be published. So could a file that had only been created in the first.

**Cause.** The command asked which files a rename of `DIR` may publish. That answer errs towards all, which is safe for refusing a rename and unsafe for ending a loss.

**Fix.** Only a file that has been found below the path is acknowledged (`reach.rs`). The others are still listed, since they would fail that rename.

**What it costs.** A second search. A file whose name no bounded search finds must be acknowledged by its own path, its volume's or the root's.

**Tests.** Those of L640 in `testing/cases/commands/losses.py`.
