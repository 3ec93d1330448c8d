# Bug: folder-stale-save-supersedes-incoming

**Found by.** A model that wrote the limits of folders.

**Symptom.** A program that loaded a file before an incoming version arrived supersedes that version when it saves. There is no conflict copy; only `history` has the version.

**Cause.** The base of a save is the version on the disk. The disk does not show which version the program loaded.

**Fix.** At first none was thought possible, because a deliberate overwrite makes the same system calls. Both now keep the unread version. See [the decision](../stale-saves.md).

**Tests.** `TestSaveKeepsAVersionThatNoProgramHasRead` and the others of its file, and `TestHistoriesWithStaleEditorsKeepThePromises`.
