# A second card ended the placeholder of the first

- **Found by** a model tester who followed the leads of others.
- **Symptom:** After an interrupted offload, another card at the same mount point made their directory safe to erase.
- **Cause:** Placeholders were identified by the mount point.
- **Fix:** A placeholder has a digest of its card's listing, and only one whose listing contains those files replaces it.
- **Test:** `TestOnlyTheSameCardEndsThePlaceholderOfAnInterruptedOffload`, `TestNoSequenceOfInterruptionsAndMovesMakesAPathWithAPartialCardSafe`.
- **Cost:** If a file was removed from the card between two runs, the first placeholder may have to be dismissed on the page.
