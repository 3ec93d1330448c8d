# folder add published deleted and purged libraries

- Found by: a model tester of the operator's tools.
- Symptom: Libraries that had been stored file by file returned as bundles.
- Cause: A local bundle was compared only with versions of bundles.
- Fix: Its members are also compared with the history of the plain directories that had its path.
- Test: `TestOldCopiesOfDeletedAndPurgedPlainLibrariesAreNotPublished`.
