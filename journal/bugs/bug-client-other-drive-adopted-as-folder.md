# An unrelated drive was adopted as the folder

- Found by: a model tester of clients.
- Symptom: All its files were published, because its frames had the names and sizes of the first records.
- Cause: An unmarked root was recognized by names and sizes in one directory.
- Fix: Half of a sample from the whole folder must also have the mtime or the first 256 KiB of a version.
- Test: `TestOtherDriveWithEqualNamesAndSizesIsNotAdopted`.
- Costs and attempts: Comparing only with the recorded version paused an old backup in an existing test, so earlier versions count too.
