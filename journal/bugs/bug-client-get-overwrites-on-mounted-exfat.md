# `get` overwrote a file on a drive that was mounted below its destination

- **Found by** a model tester of clients.
- **Symptom:** Of two names that differ in letter case one was missing, with exit code 0.
- **Cause:** The rules for names were probed only in the destination itself.
- **Fix:** They are probed in the directory that gets two such names.
- **Test:** `TestGetRefusesEqualNamesOnADriveThatIsMountedBelowItsDestination`.
- **Cost:** None.
