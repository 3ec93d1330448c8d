# Bug: macos-watch-blocks-on-symlink

**Found by.** A model that reviewed the assumptions about libraries and operating systems, by reading only.

**Symptom.** Predicted, never observed. On macOS, a symlink to a pipe or to a stalled mount blocks a folder in `addWatch`.

**Cause.** The kqueue backend of fsnotify opens each entry, follows symlinks and blocks.

**Fix.** None was attempted; the bug is open. Directories with symlinks should be scanned instead.

**Tests.** None. inotify opens no entry.
