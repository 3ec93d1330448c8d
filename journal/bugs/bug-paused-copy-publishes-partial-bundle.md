# A paused copy publishes a part of a bundle (open)

- **Found by** a model, in an audit of the manual.
- **Symptom.** If a copy into a folder, or a delete too small to be held, pauses between two files, that state is a version until it continues.
- **Cause.** No file is open during the pause, so the disk is in the same state as after a finished save of the smaller bundle.
- **Proof that no fix exists.** In one history a program saves a library with one member and exits. In the other, a script copies the same member, and a second one an hour
  later. Until then the disk, the events and the open files are equal. The first must be published within the time of P5, and the second must not. A hold would apply to
  every save of a bundle, and keeping both is what `history` already does.
- **Test.** `TestPausedCopyOfABundlePublishesNoPartOfIt`, which is expected to fail.
