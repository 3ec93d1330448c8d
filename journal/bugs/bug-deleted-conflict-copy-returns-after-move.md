# A deleted conflict copy returned under the real name

- **Symptom.** After `mv drafts/cut.bin final/ && rm -r drafts`, every folder had `drafts/cut.bin` with the bytes of the conflict copy.
- **Cause.** The change of a copy is published before that of its other side. The children of a missing directory count as changed only from the review of its absence, 200 ms later.
- **Fix.** The move waits for that directory. Waiting for the copy itself made a busy loop, because a node that looks synced is unloaded after each step (simulation seed 2937).
- **Test.** `TestChangesToBothSidesOfAConflictAreAllPublished`.
