# Bug: history-stopped-delete-beats-equal-put

**Found by.** A model tester of recorded requests.

**Symptom.** A delete in a stopped folder removed another member's later put of equal bytes.

**Cause.** It cleared all heads of `moved_content`.

**Fix.** A record keeps hashes of the heads that its entry had, and a change carries them as its `Origin`. The namespace supersedes only those, so the fold decides the race (namespace/mirror_concurrent.go). Tags that it had not seen are reported likewise.

**Tests.** `TestDeleteInAStoppedFolderIsConcurrentWithLaterPutsAndTags`.
