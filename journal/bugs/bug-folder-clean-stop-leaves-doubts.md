# A clean stop left a round of files in doubt

- Found by: a model tester of folders.
- Symptom: After SIGTERM during a download, edits became conflict copies.
- Cause: The cancelled context ended the step between the renames and the commit.
- Fix: A round that has changed the disk flushes and commits its outcomes whether or not the engine is being stopped.
- Test: `TestCleanStopAtAnyMomentLeavesNoDoubt`.
