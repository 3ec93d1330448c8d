# An old mirror of an inner drive reverted the project

- Found by: a model tester of clients.
- Symptom: Its old files were published without a hold.
- Cause: The guard ran only after the first scan of a session.
- Fix: It also runs when a drive returns, or a directory first becomes readable.
- Test: `TestOlderMirrorOfAnInnerDriveIsHeld`, `TestRestoreOfADirectoryThatIsUnreadableAtFirstIsHeld`.
- Costs and attempts: The first attempt also repeated the search for a replay, which took the session's own claims for unseen ones.
