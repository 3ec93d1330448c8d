# One unreadable directory kept a whole folder in recovery

- Found by: a model tester of folders.
- Symptom: Long after `folder add`, a file that was copied in was deleted as an old copy.
- Cause: The recovery ended only when no node had an obstacle.
- Fix: The state limits the recovery to the paths that a fault keeps from being identified.
- Test: `TestUnreadableDirectoryKeepsOnlyItsOwnRecovery`.
