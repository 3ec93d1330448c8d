# A folder took a bundle whose name matches no pattern for a plain directory

- **Found by** a model tester of the clients.
- **Symptom.** A move in a folder replaced the bundle by a new directory without tags and history. `folder add` published a purged, deleted or moved one again.
- **Cause.** The scan recognized a bundle only by its name, or by the record or the listed entry at its path.
- **Fix.** A directory is also a bundle if it has the identity of a recorded one, or if a recovery finds it at a path that the project has had only as a bundle.
  Without inode numbers, or at a path that a plain directory has had too, it still becomes a plain directory.
- **Cost.** One more stat and lookup for each new directory. An unrelated directory that `folder add` finds at such a path becomes a bundle.
- **Test.** `TestMovedBundleStaysOneUnderANameWithoutAPattern`, `TestFolderAddRevivesNoFormerBundleWithoutAPattern`.
  `TestBundleThatIsMovedOnFATStaysOneUnderANameWithoutAPattern` is expected to fail. A fix would scan every new directory as a bundle, and could take a plain copy for one.
