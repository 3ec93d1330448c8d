# Bug: folder-publishes-mount-of-store

**Found by.** A model that read the code.

**Symptom.** By reading: a `pmesh mount` inside a folder nests deeper at each scan.

**Cause.** It counted as an inner drive.

**Fix.** On Linux a mount with the source `pmesh` is skipped, with a notice.

**Tests.** `TestMountOfTheStoreInsideAFolderIsSkipped`.
