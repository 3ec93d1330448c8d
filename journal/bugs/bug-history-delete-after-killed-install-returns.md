# A change after a killed install was not applied to the installed file

- Found by: a model tester of recorded requests. It is the same bug as [history-edit-after-killed-install](bug-history-edit-after-killed-install.md).
- Symptom: A deleted file came back, and an edit became a new file beside a conflict copy.
- Cause: The record did not show whether the rename had happened.
- Fix: The staged name is flushed, and its inode is committed with the intent. After a crash, a leaf that has no reserved name was installed. A failed
  install keeps its staged leaf until the next commit.
- Test: `TestChangeAfterACrashAtAnyMomentAppliesToTheVersionOnTheDisk`, `TestEditAfterAnInterruptedInstallAppliesToTheInstalledVersion`.
- Costs and attempts: Each round of installs has one more fsync for each directory, and commits after staging instead of during it. The first attempt
  failed `TestPowerCutIsNotPublished`, whose failing disk loses both names of a rename; an absence after a failed flush therefore stays in doubt. So
  does everything on a disk without inode numbers.
