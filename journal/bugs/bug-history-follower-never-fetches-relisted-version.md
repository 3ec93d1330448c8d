# A follower never fetched a pinned version that another claim listed

- **Found by** a model tester that checked recorded requests.
- **Symptom:** The project was `synced`, and its folder waited for good.
- **Cause:** The watch fetched only the trees that each new claim referenced.
- **Fix:** It classifies all listed versions of each file that a claim changes.
- **Test:** `TestPinFetchesAVersionThatAnotherClaimLists`.
