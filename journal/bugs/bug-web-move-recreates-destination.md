# Move created a renamed destination again

- **Found by** a model tester of the web page.
- **Symptom:** The destination was renamed while the dialog was open, and Move created the old name. So did New folder.
- **Cause:** The peer creates missing parents.
- **Fix:** The page checks the directory just before each request, as it did for uploads.
- **Test:** `TestRenamedDestinationIsNotCreatedAgain`, in Chromium.
- **Cost:** One more request for each entry. A rename between the two requests still creates the old name, which loses nothing.
