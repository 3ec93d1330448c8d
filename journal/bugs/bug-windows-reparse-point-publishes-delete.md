# Bug: windows-reparse-point-publishes-delete

**Found by.** A model that reviewed the assumptions about libraries and operating systems, by reading only.

**Symptom.** Predicted, never observed. On Windows, a synced file that becomes a reparse point, such as a OneDrive file, is published as deleted. The history keeps its bytes.

**Cause.** `Stat` in `localfs/os_windows.go` returns `KindSpecial` for every irregular file.

**Fix.** `platform.GetFileType` makes a reparse point an ordinary entry, for folders, bundles, databases and trees of `put` and `get`. `Stat` of a junction fails, which blocks that entry and deletes nothing.

**Tests.** `TestOnlyALinkToADirectoryIsAnIrregularReparsePoint` passes under Wine 8, with the modes that Go's `os/types_windows.go` gives. It covers only the new function: no real reparse point was tried.

**Cost.** A junction makes a folder `blocked`, where it was skipped.
