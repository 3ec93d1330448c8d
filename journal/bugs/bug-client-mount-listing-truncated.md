# A listing through the mount ended silently after a rename

- **Found by** a model tester of clients.
- **Symptom:** A program saw 1,000 of 5,000 names and no error.
- **Cause:** Each page is requested by path, and the C library takes `ENOENT` for the end of a listing.
- **Fix:** A page that is absent, or is of another directory than the first, gives `ESTALE`. `client.ListEntries` fails in the second case too.
- **Test:** `TestListingFailsIfItsDirectoryIsMovedOrReplaced`, `TestListingFailsIfAnotherDirectoryTakesThePath`.
- **Cost:** None.
