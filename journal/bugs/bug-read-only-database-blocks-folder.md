# Empty sidecar files of a read-only database blocked its replacement

- **Found by** a model tester of the clients, as a lead.
- **Symptom.** By reading: a peer that is not root could neither replace nor delete a database of mode 0444 beside which a reader had left an empty log.
- **Cause.** `MergeSidecars` opened the database for writing even with nothing to merge.
- **Fix.** If that is denied, no program holds a lock, and the log and the journal are empty, it only removes them. A log with content still gives the error.
- **Cost.** None.
- **Test.** `TestReadOnlyDatabaseLosesOnlyAnEmptyLog`.
