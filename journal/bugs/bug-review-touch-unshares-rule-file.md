# A touch made the rules of the project device-local

- **Found by:** a model tester of the fixes to folders.
- **Symptom:** After a `touch` of a received `.pmeshignore` that names itself, later rules of the project were neither written nor applied.
- **Cause:** Only the stat signature told the synced version from a local one.
- **Fix:** The bytes are compared too.
- **Test:** `TestTouchOfAReceivedRuleFileThatNamesItselfKeepsItShared`.
