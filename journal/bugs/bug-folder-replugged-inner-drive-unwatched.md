# Bug: folder-replugged-inner-drive-unwatched

**Found by.** A model tester of folders.

**Symptom.** Saves on a replugged inner drive waited for the periodic scan.

**Cause.** An unmount removes watches without an event of fsnotify.

**Fix.** On Linux the watcher polls the mount table at each step, and reports the watched directories that a change has covered or taken away.

**Tests.** `TestDriveThatIsPluggedInAgainIsWatched`.
