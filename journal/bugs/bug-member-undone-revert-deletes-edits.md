# An undone revert took effect again

- **Found by** a model tester of membership.
- **Symptom:** The revert of a third device deleted the first one's files.
- **Cause:** Only the requested window voided records.
- **Fix:** Records are evaluated newest first, and each in force voids those that it covers.
- **On the way:** A random test then showed that a voided record had also shaped the reverts between. The undo now revisits the voided window, and removes the repeats that depended on it.
- **Test:** `TestUndoneRevertStaysUndone`, `TestUndoOfARevertAlsoUndoesItsEffectOnOtherReverts`.
