# Hosts freed a current file on the confirmation of its pruned duplicate

- **Found by** a model tester of the archive.
- **Symptom:** After `--copies 0`, 4 to 7 of 12 current files were on no device.
- **Cause:** `ReleasePooled` asked about the first version of a tree, and freed the tree for all.
- **Fix:** Every version needs the rule's confirmations.
- **Test:** `TestReleaseNeedsAConfirmationOfEachVersionOfATree`.
- **Cost:** If keepers have erased a pruned duplicate, a release that needs them waits for the host's own delay.
