# A delete that lost to a newer database still deleted its stored log

- **Found by** a model tester of the clients.
- **Symptom.** A committed row left the current state.
- **Cause.** A folder deleted whichever sidecar files were listed.
- **Fix.** It does so only if it has superseded the listed version. So does `put --base`.
- **Test.** `TestDeleteThatLosesToANewerDatabaseKeepsItsLog`.
