# One drive made a conflict with itself

- **Found by** `TestRandomOperationsMatchAPlainDirectoryThroughKillsAndAFullDisk`, seed 16, in 1 of about 38 runs of that seed.
- **Symptom:** A deleted symlink was listed again as `d.conflict-*`, beside a bundle. Nothing was lost.
- **Steps:** After a kill of the peer: `mv a b`, a symlink at `a`, `mv b a`, `rm a`, `mv x.fcpbundle a`, `mv a d`, a kill of the mount. The copy appeared a few operations later.
- **Cause:** Unknown. The bundle may have replaced the hidden symlink with the base of an earlier version.
- **Fix:** None; the bug is open. 35 further runs did not show it, so it has no test of its own.
