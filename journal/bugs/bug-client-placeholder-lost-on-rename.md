# A rename separated a failed offload from its placeholder

- **Found by** a model tester of clients.
- **Symptom:** After an interrupted offload into a new directory and a rename of that, the directory was safe to erase.
- **Cause:** The placeholder stayed bound to the nearest directory that existed at its declaration.
- **Fix:** `offload` creates its destination and binds the placeholder to it before the first file. Each declaration also binds older placeholders to the directories that exist by then.
- **Rejected:** Creating the directory at the start, because a refused offload must write nothing.
- **Test:** `TestInterruptedOffloadFollowsARenameUntilItIsRepeated`, `TestPlaceholderFollowsADirectoryThatWasCreatedAfterIt`, `TestNoSequenceOfInterruptionsAndMovesMakesAPathWithAPartialCardSafe`.
- **Cost:** None.
