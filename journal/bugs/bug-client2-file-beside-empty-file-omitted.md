# Bug: client2-file-beside-empty-file-omitted

**Found by.** A model tester of clients.

**Symptom.** `take-journal`, which started with eight zeros, was not saved beside the empty `take`.

**Cause.** Eight zeros counted as a blank header.

**Fix.** Beside an empty file, the 28 bytes must be zeros or end in a valid page size. Zeros alone would reject the journal of a first transaction before its sync.

**Tests.** `TestFileThatStartsWithZerosIsSavedBesideAnEmptyFile`.
