# A member of a freed bundle was reported as not found

- **Found by** a model tester of the store.
- **Symptom:** After `reclaim --cache` and a restart, `GET /v1/content` answered 404.
- **Cause:** An absent manifest was taken for a claim that lacks the member.
- **Fix:** The route fetches the manifests of the claim's bundles.
- **Test:** `TestMembersAreFetchedWithoutAStoredManifestAndMakeTheirBundleReadable`.
- **Cost:** None.
