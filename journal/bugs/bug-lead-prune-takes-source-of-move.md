# A prune took the source of a move whose destination lacked copies

- **Found by** a model that read the code and the journal.
- **Symptom:** The delete alone counted as a safe successor.
- **Cause:** Only the delete's claim was counted.
- **Fix:** The equal files and the bundles that the same command wrote need their copies too.
- **Test:** `TestPruneSparesTheSourceOfAMoveWhoseDestinationLacksItsCopies`.
- **Cost:** A prune reads the claims of its deletes.
