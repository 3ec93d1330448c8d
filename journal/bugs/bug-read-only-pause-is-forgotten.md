# `pause` and `limit` on a read-only peer were forgotten without notice

- **Found by** a model tester of the operator's tools.
- **Symptom.** They exited 0, and the next start synced without them.
- **Cause.** The setting was saved in the scratch directory.
- **Fix.** It still applies at once, and the command fails with the error of a full disk: that it applies only until the peer restarts.
- **Test.** `TestReadOnlyPeerReportsThatAPauseIsNotSaved`.
- **Cost.** `resume` reports the same there.
