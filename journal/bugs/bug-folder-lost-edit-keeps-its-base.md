# An edit whose claim was wiped did not supersede its base

- Found by: `mixed`, seed 401008, and `folder-faults`, seed 402030. The causes are inferences from their histories; each test gives the same final state.
- Symptoms: In the first, a document became two unrelated files. In the second, a replaced version came back as a conflict copy.
- Causes: The base was searched for among the versions of `history`, which omits pruned ones. And a restored folder had added the edited bytes as a new file, which the author's folder then took for its own edit.
- Fixes: A pruned base is still named as the base. Equal bytes of another file do not replace a lost edit, which is published again; the fold lists the two as one entry.
- Tests: `TestWipedEditOfAPrunedVersionStaysAVersionOfItsFile`, `TestLostEditSupersedesItsBaseAfterAnotherFolderHasAddedItsBytes`.
