# A prune erased the files of an open `deleted` conflict

- **Found by** a model tester of the operator's tools, as a lead.
- **Symptom:** `conflicts --keep` could no longer bring them back.
- **Cause:** The prune took the contested delete for a final one.
- **Fix:** It spares the versions that such a delete ended, until the conflict is resolved.
- **Test:** `TestPruneSparesTheFilesOfAnOpenDeletedConflict`.
- **Cost:** Each prune lists the project's conflicts.
