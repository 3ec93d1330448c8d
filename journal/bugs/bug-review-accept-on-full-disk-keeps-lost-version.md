# `project accept` on a full disk left a lost version listed

- **Found by:** a model tester of the changes to the store.
- **Symptom:** Two `synced` peers with equal claims served different bytes.
- **Cause:** The gap closed in memory although the record that requests the rebuild was not written.
- **Fix:** The write may use the ballast. If it still fails, the gap stays open and the command fails. On a read-only disk the gap stays open too.
- **Test:** `TestLossThatIsAcceptedOnAFullDiskEndsItsEffects`.
