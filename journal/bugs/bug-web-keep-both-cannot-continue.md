# An upload with a suffix could not be continued

- **Found by** a model tester of the web page.
- **Symptom:** After an interruption of "A001 (2)", the page offered only Replace and Keep both.
- **Cause:** It looked for an unfinished upload only under the original names.
- **Fix:** The search for an unused suffix also asks for an unfinished upload under each used one.
- **Test:** `TestInterruptedUploadWithASuffixCanBeContinued`, in Chromium.
- **Cost:** Two dry runs for each used suffix before the dialog opens.
