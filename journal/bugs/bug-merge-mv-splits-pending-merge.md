# Bug: merge-mv-splits-pending-merge

**Found by.** The model that fixed the same bug for renames in a folder.

**Symptom.** `pmesh mv` of a document whose concurrent edits have not merged yet moves one version. The other stays at the old path, and they never merge.

**Cause.** The move treats the listed version as one side of a conflict, which becomes a new file.

**Fix.** The move first runs the merge, without waiting for the device's turn. A move to another project does so for each file below a directory.
Asking only whether a merge is pending was rejected: a real conflict is pending too for some seconds, so the result would depend on timing.

**Tests.** `TestMoveDuringAPendingMergeMovesBothVersions`, `TestMoveRecordsAPendingMergeFirst`.

**Cost.** The move waits 10 s for a version that is unavailable, and then moves one side as before. A `--base` that names an input is refused, because the merge is listed.
