# Bug: folder-add-sends-ignored-files

**Found by.** A model tester of folders.

**Symptom.** `folder add` over existing files published 20 of 20 files that the rules of the project exclude.

**Cause.** Only the rule file on the disk was read, and that arrived like any other file.

**Fix.** An entry is ignored if any current version of the rule file excludes it: the one on the disk, or one that the project lists (engine/rule_file.go). No content is sent while the text of a listed version is missing, and new entries wait up to 2 s for a neighbor after a start.

**Tests.** `TestNewFolderFollowsTheRulesOfTheProject`.

**Cost.** An edit of the rules causes two scans. An offline folder publishes new entries up to 2 s later after its start.
