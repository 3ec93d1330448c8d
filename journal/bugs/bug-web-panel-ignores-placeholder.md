# The upload panel ignored a canceled second card

- **Found by** a model tester of the web page.
- **Symptom:** The panel said "Safe to erase" while `/v1/verdicts` did not.
- **Cause:** The verdict of one upload did not check placeholders. The page also sent no listing, so a third card replaced the placeholder of the second.
- **Fix:** The peer checks placeholders in every verdict, and the page sends the listing of each selection.
- **Test:** `TestPanelIsUnsafeUntilEachCanceledCardIsDismissed`, in Chromium.
- **Cost:** None.
