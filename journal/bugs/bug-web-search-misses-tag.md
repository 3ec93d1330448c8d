# Search missed tags with a wildcard character

- **Found by** a model tester of the web page.
- **Symptom:** The tags `usable?` and `5*` were not found.
- **Cause:** Text with a wildcard was sent only as a name pattern.
- **Fix:** The page shows the union of the search by text and that by pattern.
- **Test:** `TestSearchFindsATagWithAWildcardCharacter`, in Chromium.
- **Cost:** Two queries for such a search.
