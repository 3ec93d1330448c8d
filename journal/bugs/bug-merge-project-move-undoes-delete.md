# A move to another project undid a delete

- **Found by** a model tester of merges.
- **Symptom:** A withdrawn file appeared in the other project, unreported.
- **Cause:** Only listed versions and metadata were examined.
- **Fix:** A concurrent delete or second transfer of a file is a `moved` conflict. `--keep` deletes the copy, and also applies a rename.
- **Test:** `TestChangesBesideATransferAreReportedAndResolved`.
- **Cost:** The fold's index is rebuilt once.
