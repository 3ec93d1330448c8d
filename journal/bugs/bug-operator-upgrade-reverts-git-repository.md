# An upgrade replaced a newer repository with a stale one

- Found by: a model tester of the operator's tools.
- Symptom: An idle device published its old `.git` with the present time.
- Cause: A file that the plain directory had ignored is a member of the bundle, so the conversion looked like a save.
- Fix: If no recorded file has changed, the directory is dated before the incoming version. A conversion also waits while its members are held.
- Test: `TestIdlePlainRepositoryWithAnIgnoredFileDoesNotReplaceANewerOne`, `TestRestoredBackupOfAPlainLibraryDoesNotReplaceItsBundle`.
- Costs and attempts: Such a repository becomes a conflict copy, because the ignored file exists nowhere else.
