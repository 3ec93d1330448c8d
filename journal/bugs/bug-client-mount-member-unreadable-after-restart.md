# An open member of a bundle gave `EIO` after a restart

- **Found by** a model tester of clients.
- **Symptom:** It happened on a follower whose cache had been freed.
- **Cause:** The mount reads through `GET /v1/content`; see [the same bug in that route](bug-store-freed-bundle-member-not-found.md).
- **Fix:** That route fetches the manifest.
- **Test:** `TestMembersAreFetchedWithoutAStoredManifestAndMakeTheirBundleReadable`.
- **Cost:** None.
