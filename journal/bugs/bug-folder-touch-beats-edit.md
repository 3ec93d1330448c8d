# Bug: folder-touch-beats-edit

**Found by.** A model tester of folders.

**Symptom.** A `touch` or a `chmod` made the only edit of a file a conflict copy. On a stopped peer the `chmod` was dropped.

**Cause.** It was published as a concurrent version with the old bytes.

**Fix.** The merger records the edit, with the new executable bit, as the merge of both, for any file type and without a read (merger/metadata.go). Only versions with a folder's mark count.

**Alternatives and limits.** A repeat with the old rank would have left a conflict copy. A concurrent delete still loses to a `touch`, and is reported.

**Tests.** `TestNewModTimeDoesNotDisplaceAnOfflineEdit`, `TestNewModeMergesWithAnEditWhetherThePeerWasOfflineOrStopped`.

**Cost.** The file is labelled as merged. Until the record is written, the API lists both versions.
