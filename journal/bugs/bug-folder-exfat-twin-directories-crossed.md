# Bug: folder-exfat-twin-directories-crossed

**Found by.** A model tester of folders.

**Symptom.** Two renamed frame directories traded their tags on exFAT.

**Cause.** Of several candidates with equal names, sizes and mtimes, the one with the lowest ID won.

**Fix.** `selectByBytes` reads a sampled file. If no bytes decide, the directory is a new one.

**Tests.** `TestRenamesWhileStoppedKeepIdentities`.

**Cost.** A step reads up to 256 MiB for each sampled file.
