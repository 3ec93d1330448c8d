# `offload` ignored another card's manifest below its destination

- **Found by** a model tester of clients.
- **Symptom:** A shuttle drive added its clips to the directory of a card with the same name.
- **Cause:** Stored histories were read only where the card had one, and at its root.
- **Fix:** Each stored history in a directory of the card, or above the destination, must match the card too.
- **Rejected:** Refusing every destination below a manifest, because a new card in a shuttle drive's directory is ordinary work.
- **Test:** `TestManifestBelowOrAboveTheDestinationRefusesAnotherCard`.
- **Cost:** None.
