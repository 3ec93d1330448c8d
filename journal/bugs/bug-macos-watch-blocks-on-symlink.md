# Bug: macos-watch-blocks-on-symlink

**Found by.** A model that reviewed the assumptions about libraries and operating systems, by reading only.

**Symptom.** Predicted, never observed. On macOS, a symlink to a pipe or to a stalled mount blocks a folder in `addWatch`.

**Cause.** The kqueue backend of fsnotify opens each entry, follows symlinks and blocks.

**Fix.** With kqueue, a directory that has a symlink is scanned instead. So is one with an unreadable entry, at which fsnotify stops listing. fsnotify also opens a symlink that appears later, in its own goroutine, so that event replaces the source, and `Close` does not wait for that goroutine.

**Alternatives and limits.** A kqueue backend of our own, with `O_SYMLINK`, was rejected because nothing here can run it. A symlink that appears between the check and fsnotify's own listing can still block `Add`.

**Tests.** `TestKqueueWatchesNoDirectoryWithASymlink` runs the rule on inotify. The block itself was not reproduced.

**Cost.** Such a folder is polled on macOS.
