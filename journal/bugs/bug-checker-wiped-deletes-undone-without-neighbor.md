# A wipe undid deletes if no caught-up peer was linked when the folder resumed

- Found by: the checker, in `folder-faults` seed 342010 (9 peers, 15 s).
- Symptom: All four stores of a project were wiped or restored, and two files that a wiped peer had deleted came back.
- Cause: The folder [publishes lost deletes and moves again](bug-known-wipe-undoes-unsent-renames-and-deletes.md) only if a caught-up neighbor was linked at
  its first step, and otherwise forgot them. That is false after a restart, and when peers end their catching up with each other.
  The test shows the first case; that the run was the second is an inference from its faults.
- Fix: It is enough that an exchange, and not `project accept`, has ended the catching up.
- Test: `TestWipedChangesArePublishedAgainIfTheLinkEndsAfterCatchingUp`.
