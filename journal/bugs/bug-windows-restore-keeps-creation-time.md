# On Windows, a restore that kept creation times started no catch-up

- **Found by** a model that reviewed the assumptions about operating systems.
- **Symptom.** The restored peer would serve old values.
- **Cause.** `readChangeTime` returns the creation time there, which a program can set.
- **Fix.** On a local NTFS volume the witness also compares the file ID. Other file systems may assign new IDs, which would start false recoveries of folders.
- **Test.** `TestCopyThatKeepsCreationTimesStartsANewIncarnation`, which runs only on Windows. Under Wine 8.0 its assertion fails without the fix and holds with it; the removal of its temporary directory fails there either way. It has not run on Windows.
