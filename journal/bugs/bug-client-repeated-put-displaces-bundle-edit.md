# A repeated `put` took the name from another member's edit

- **Found by** a model tester of the clients.
- **Symptom.** The edit became a conflict copy.
- **Cause.** An unchanged bundle was written as a new version.
- **Fix.** It is confirmed, like an unchanged file.
- **Test.** `TestRepeatedImportMakesNoVersion`.
