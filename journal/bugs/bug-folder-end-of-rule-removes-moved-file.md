# The end of an ignore rule removed a file that a user had put at an ignored path

- Found by: `folder_load.py 7507 --concurrent --rules`, the load script of a model tester of folders, in 3 of 3 runs.
- Symptom: A file was moved to an ignored path that it had had before, which published its delete. When the rule ended, it left the disk too. `restore` had it.
- Cause: The recovery after the end of a rule took it for an old copy of a deleted version. It did the same to earlier bytes that were saved at an ignored path,
  because it compared their mtime with the last commit of the state, although the folder had not synced that path up to then.
- Fix: In a recovery that only rules have caused, an entry is no old copy if the folder has itself published its delete, or if it has a new mtime since the folder was added or restored.
- Rejected: A comparison of ctimes, which `chmod -R` would turn into the publication of real old copies.
- Same mistake: A delete or move that was committed just before a crash was missing from the list of published changes. It is now added at the next start.
- Tests: `TestFileThatIsMovedToAnIgnoredFormerPathOutlastsTheRule`, `TestEarlierBytesThatAreSavedUnderAnIgnoredNameOutlastTheRule`.
