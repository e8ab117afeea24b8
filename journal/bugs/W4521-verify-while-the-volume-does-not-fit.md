# W4521: `restore --verify` said "sound" while the volume did not fit

**Found by** an independent test of mirrors. The volume had outgrown the mirror's disk. Every run failed, and `--verify` exited with 0.

**Cause.** Only a run that came to its end noted what was missing, and one whose newest snapshot does not fit ends early.

**Rule.** The run, `--verify` and `/health` have one check.

**Fix.** A run that fails for want of room frees its last batch, and then notes what is missing.

**Cost.** The head is of version 3 until a run succeeds. If the store refuses even the head, the run says so, and `--verify` cannot know.

**Test.** `testing/cases/play W4521`.
