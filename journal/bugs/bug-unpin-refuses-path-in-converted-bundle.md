# `unpin` refused the path that was pinned

- **Found by** a model that read the code.
- **Symptom:** After its directory became a bundle, the pin could be removed only by the bundle's path.
- **Cause:** `UnpinPath` compared only the paths that the pins hold now.
- **Fix:** It also accepts the original path of such a pin.
- **Test:** `TestPinInsideAConvertedDirectoryIsRemovedByItsOriginalPath`.
- **Cost:** None.
