# `device revert` deleted a file that another member had restored

- **Found by** a model tester of the fixes to commands.
- **Symptom:** A file that the reverted device had last edited or created was deleted, with no conflict.
- **Cause:** The undelete repeats the deleted version, so it was reverted with it, and the undone delete applied again.
- **Fix:** An undelete is its author's own save, like any other restore.
- **Test:** `TestRevertKeepsTheUndeleteOfAnotherDevice`.
- **Cost:** The file keeps the restored bytes, although the reverted device wrote them first.
