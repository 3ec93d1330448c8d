# Bug: windows-reparse-point-publishes-delete

**Found by.** A model that reviewed the assumptions about libraries and operating systems, by reading only.

**Symptom.** Predicted, never observed. On Windows, a synced file that becomes a reparse point, such as a OneDrive file, is published as deleted. The history keeps its bytes.

**Cause.** `Stat` in `localfs/os_windows.go` returns `KindSpecial` for every irregular file.

**Fix.** None was attempted; the bug is open. Reparse points that are not name surrogates should be ordinary entries.

**Tests.** None. That code runs only on Windows.
