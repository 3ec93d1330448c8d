# An offline `member remove` passed without checking the member's new project

- **Found by** a model tester of recorded requests.
- **Symptom.** It exited 0 without `--yes`, although the member had the only copy of a project that this device had not heard of.
- **Cause.** Only the subscriptions of the local catalog were checked, and its sync succeeds offline.
- **Fix.** Without a link to a ready device, the check reports the project `(unknown)`, unless the mesh has no third device that could know more.
- **Test.** `TestRemovalOfAMemberNeedsACurrentListOfProjects`.
- **Cost.** An offline removal needs `--yes` even if the member has no project.
