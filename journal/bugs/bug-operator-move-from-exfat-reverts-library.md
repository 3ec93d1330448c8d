# Moving a folder from exFAT published every bundle again

- **Found by** a model tester of the operator's tools.
- **Symptom.** A stale version took the name from a newer save.
- **Cause.** The copy made all files executable, and the manifest has that bit.
- **Fix.** A bit that all files have got is no change. The cost is that `chmod -R +x` on a bundle is not published.
- **Test.** `TestExecutableBitsAreAChangeUnlessAllFilesGetThem`.
