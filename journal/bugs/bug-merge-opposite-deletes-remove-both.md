# Bug: merge-opposite-deletes-remove-both

**Found by.** A model tester of merges.

**Symptom.** One member deleted the copy and the other, with the peer stopped, the real name. Both versions vanished.

**Cause.** See [folder-opposite-resolutions-delete-both](bug-folder-opposite-resolutions-delete-both.md).

**Fix.** A record keeps hashes of the heads that its entry had, and a change carries them as its `Origin`. The namespace supersedes only those, so the fold decides the race (namespace/mirror_concurrent.go).

**Tests.** `TestChangesHaveOneOutcomeWhetherThePeerWasOfflineOrStopped`.
