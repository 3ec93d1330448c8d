# A second card was mixed into the first

- **Found by** a model tester of the web page.
- **Symptom:** A second A001 with other file names went into the first without a question.
- **Cause:** Only the paths of files could collide.
- **Fix:** A top-level directory of the selection that exists is a collision too.
- **Test:** `TestSecondCardWithOtherFileNamesIsNotMergedUnasked`, in Chromium.
- **Cost:** Merging into a directory on purpose takes one more click.
