# A refused card appeared to have the verdict of the first

- **Found by** a model tester of the web page.
- **Symptom:** "Nothing was uploaded" appeared beside "Safe to erase A001".
- **Cause:** The page declared its placeholder only after a successful dry run with collisions. A selection of secret keys, and Cancel in their dialog, left none either.
- **Fix:** The page declares a placeholder before it checks the selection, and deletes it once the upload is declared. If the peer refuses the name or the listing, the placeholder covers the directory.
- **Test:** `TestRefusedCardDoesNotGetTheVerdictOfTheFirst`, in Chromium.
- **Cost:** Two more requests for each upload. A refused selection must be dismissed.
