# `restore` of a file over a bundle left a directory at the path

- **Found by** the model that ran the testers' check of postconditions with new seeds (1 of 40).
- **Symptom.** The request succeeded, but the restored version was a conflict copy, and the path was the directory that had been the bundle's conflict copy.
- **Cause.** A bundle outranks a directory of its name, and a file does not.
- **Fix.** Such a restore is refused until that conflict is resolved.
- **Test.** `TestRestoreOfAFileOverABundleThatOutranksADirectoryIsRefused`.
