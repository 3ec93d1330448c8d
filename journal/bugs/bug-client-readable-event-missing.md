# No event followed when reads of members completed a bundle

- **Found by** a model tester of clients.
- **Symptom:** The entry was complete, but neither `readable` nor `tree_complete` was sent.
- **Cause:** Each download resolves only its own root, and none had the bundle's.
- **Fix:** The end of each read of a member, and of the fetch of the bundle's nodes, queues the bundle's root for a resolve.
- **Test:** `TestMembersAreFetchedWithoutAStoredManifestAndMakeTheirBundleReadable`.
- **Cost:** One background check of an incomplete bundle for each read of it.
