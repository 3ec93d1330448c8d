# Bug: folder-stopped-changes-unreported

**Found by.** A model tester of folders.

**Symptom.** Moves and deletes that lost to a change of a stopped peer were in no list.

**Cause.** The planner resolved those races itself.

**Fix.** A record keeps hashes of the heads that its entry had, and a change carries them as its `Origin`. The namespace supersedes only those, so the fold decides the race (namespace/mirror_concurrent.go).

**Alternatives and limits.** The move of a stopped peer has the time of its publication, so it wins against an earlier published one, which is reported.

**Tests.** `TestChangesHaveOneOutcomeWhetherThePeerWasOfflineOrStopped`.
