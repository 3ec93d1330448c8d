# A new directory waited for an absence below itself

- Found by: seed 43612 of the folder simulation.
- Symptom: A folder stayed `syncing` for good.
- Cause: The directory waited for the delete of a file that the project had moved to its name. That absence is reviewed only once the directory has a record.
- Fix: In that case the directory takes a substitute name first. Seed 205080 later had the absence below a second new directory, which now counts too.
- Test: `TestNewDirectoryDoesNotWaitForAnAbsenceBelowItself`.
- Open, from the same sweeps (`TestHistoriesOfOpenBugs`): seeds 41672 and 61717 are [fixed](bug-folder-claim-without-intent.md). In 61682 the edit
  of a moved file becomes a new file, and the replaced version stays.
