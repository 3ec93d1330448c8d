# A kill made a folder publish half of a library

- Found by: a model tester of others' leads.
- Symptom: After a kill during the download of a library that is stored file by file, the idle folder converted what it had into the bundle.
- Cause: The doubted records of the interrupted installs counted as local changes.
- Fix: A conversion waits until no record below the directory has a doubt.
- Test: `TestInterruptedDownloadOfAPlainLibraryPublishesNothing`.
