# One drive made a conflict with itself

- **Found by** `TestRandomOperationsMatchAPlainDirectoryThroughKillsAndAFullDisk`, seed 16, in 1 of about 38 runs of that seed.
- **Symptom:** A deleted symlink was listed again as `d.conflict-*`, beside a bundle. Nothing was lost.
- **Wrong guess:** The kills and the last renames looked like the cause. The symlink was another one, from 50 operations earlier, and no kill is needed.
- **Reproduction:** The model test paused only between groups of up to 60 operations, so a publication rarely fell between two of them. With a pause of up to 130 ms after
  a fifth of the operations, 5 of 80 seeds failed. A replay of seed 16 with random pauses failed 3 times in 40.
- **Cause:** `mv x x.bak`, a save of `x`, and a read of `x.bak` before that was published. The backup still stood for the first version of `x`, so the read recorded that version as loaded.
  The next save of `x` then counted as stale, and conflicted with the drive's own save. A read through a descriptor of a replaced file did the same.
- **A second cause,** found by reading: after `mv new x`, a read of `x` before the publication recorded the bytes of `new` as loaded under the name `x`. The save then seemed to replace an unread file.
- **Fix:** Only a current version can follow the drive's own save as the loaded one, and a name records only the reads of its own file. Then 160 seeds and 100 replays passed.
- **Tests:** `TestReadOfAVersionThatTheDriveHasReplacedCausesNoConflict`, `TestReadOfARenamedFileCausesNoConflictWithTheFileThatItReplaces` and `TestRandomOperationsWithPausesMatchAPlainDirectory`.
