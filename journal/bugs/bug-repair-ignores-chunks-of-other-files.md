# A damaged chunk was not fetched from a device that had it for another file

- **Found by** a model that examined [the store's load](../store-load.md), in which one old version had stayed unrepaired.
- **Symptom:** The only whole copy of a version lost a chunk. A connected device had that chunk in another file, and `verify` said `NOT repaired`.
- **Cause:** A repair requested the version's tree, and a device offers nothing of a tree whose root it lacks.
- **Fix:** Once the tree counts as unavailable, the repair requests its absent blobs one after another, each as a tree of its own. It aborts the last such download when it ends.
- **Limit:** That runs for 10 s after damage is found, and during `verify --wait`. If the other device is offline then, `verify` has to be repeated.
- **Cost:** One further download for each unavailable file, during those times.
- **Tests:** `TestOnlyCopyIsRepairedFromAnotherFileWithTheSameChunks`, `TestFailedRepairLeavesOnlyTheDownloadOfTheFile`.
