# Bug: lead-database-ctime-fails-put

**Found by.** The model that fixed the same for plain members, by reading.

**Symptom.** A new ctime of a database, its sidecar file or a symlink in a bundle failed `put` with "changed while it was read".

**Cause.** Only plain files had a checksum of the sent bytes.

**Fix.** Every member has one, and a new ctime causes a second read of the image.

**Tests.** `TestNewCtimeOfADatabaseFailsItsBundleOnlyIfTheImageDiffers`.
