# A paused copy publishes a part of a bundle (open)

- **Found by** a model, in an audit of the manual.
- **Symptom.** If a copy into a folder, or a delete too small to be held, pauses between two files, that state is a version until it continues.
- **Cause.** No file is open during the pause, so the disk is in the same state as after a finished save of the smaller bundle.
- **Attempt.** None was built. A longer debounce delays every save, and a longer pause still exceeds it.
- **Test.** `TestPausedCopyOfABundlePublishesNoPartOfIt`, which is expected to fail.
