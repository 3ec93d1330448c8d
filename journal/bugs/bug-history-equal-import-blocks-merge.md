# A second import with equal bytes blocked a merge

- **Found by** a model tester of recorded requests.
- **Symptom:** An input of the merge stayed listed beside it.
- **Cause:** One edit wrote both permanodes, and the merge record hid it in only one.
- **Fix:** The listing treats that head as part of the sibling's merge, and commands supersede it with that entry.
- **On the way:** Deleting it when the merge is recorded was rejected: two devices could each delete the other's input.
- **Test:** `TestMergeCoversAnEqualImport`.
