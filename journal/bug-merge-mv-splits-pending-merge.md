# Bug: merge-mv-splits-pending-merge

**Found by.** The model that fixed the same bug for renames in a folder.

**Symptom.** `pmesh mv` of a document whose concurrent edits have not merged yet moves one version. The other stays at the old path, and they never merge.

**Cause.** The move treats the listed version as one side of a conflict, which becomes a new file.

**Fix.** None was attempted; the bug is open. A fix has to distinguish a pending merge from a conflict.

**Tests.** `TestMoveDuringAPendingMergeMovesBothVersions`, which is expected to fail.
