# A concurrent purge removed the unchanged files of a tree `put`

- **Found by** a model that read the code.
- **Symptom:** A device without the purge saved a directory again. Its unchanged files were erased, and `purge --list` did not name them.
- **Cause:** Their confirmations had the rank of the old version, like renames.
- **Fix:** They have the rank of their own claim, like [those of a declared upload](bug-review-repeated-offload-lost-to-earlier-purge.md).
- **Test:** `TestUnchangedFileOfATreeSurvivesAConcurrentPurge`.
- **Cost:** None.
