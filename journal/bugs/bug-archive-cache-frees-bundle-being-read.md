# The cache freed a bundle during its download

- **Found by** a model tester of the archive.
- **Symptom:** `get` was aborted.
- **Cause:** The export held only the members' trees.
- **Fix:** It holds each bundle's tree too.
- **On the way:** The first fix missed a bundle that is the root of the export.
- **Test:** `TestCacheKeepsABundleWhileItsTreeIsRead`.
