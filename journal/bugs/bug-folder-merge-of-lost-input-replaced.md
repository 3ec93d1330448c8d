# A folder replaced the only file with the changes of a lost version

- Found by: `mixed`, seed 401040. The cause is an inference from its history; the test gives the same replacement.
- Symptom: Three rows that had been saved in a folder were in no folder and no listed version at the end.
- Cause: The folder had the merge of its edit and another. A restore lost the content of the edit, but not its claim. A later edit of the other input ended the merge,
  so the lost version became a conflict copy, and the folder replaced the merged file like any outdated one.
- Fix: It keeps the merged file, and reports why, until that copy has its content or is deleted. The checker accepts that report only if a disk was lost and no peer can read the copy.
- Cost: The file gets no further version meanwhile.
- Test: `TestMergedFileStaysUntilItsSeparatedInputIsComplete`.
