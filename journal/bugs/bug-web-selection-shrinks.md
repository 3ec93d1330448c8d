# New entries removed others from the selection

- **Found by** a model tester of the web page.
- **Symptom:** Of five selected rows, Move moved two after three earlier names had arrived.
- **Cause:** Each new table dropped the selected entries that it did not show.
- **Fix:** A displaced entry stays selected while it is at its path, and the toolbar counts it. Turning the page still ends the selection.
- **Test:** `TestSelectionKeepsEntriesThatNewOnesDisplace`, in Chromium.
- **Cost:** One request for each displaced entry at each reload of the listing.
