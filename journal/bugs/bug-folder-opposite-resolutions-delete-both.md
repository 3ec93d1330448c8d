# Bug: folder-opposite-resolutions-delete-both

**Found by.** A model tester of folders.

**Symptom.** Opposite resolutions deleted both versions if one peer was stopped.

**Cause.** The other member's repeat arrived before the scan, and the delete superseded it as if its user had seen it.

**Fix.** A record keeps hashes of the heads that its entry had, and a change carries them as its `Origin`. The namespace supersedes only those, so the fold decides the race (namespace/mirror_concurrent.go). Incoming changes of the other sides of a conflict wait for that publication.

**Alternatives and limits.** A flag for "had other versions" would not have covered equal puts. A bound on timestamps fails with slow clocks. The first version passed the matrix of operations, but a comparison of its results with those of `pause` showed that the delete of a renamed copy could remove the version that was just kept. Seed 9113 of the folder load driver then found a loss that the fix had introduced: the delete of a file with a conflict name also removed equal bytes that the folder had just published under the real name. Only recorded members count now (`TestDeleteOfAFileWithAConflictNameSparesEqualBytesAtTheRealName`). Where one side edits the real name and the other resolves, a stopped peer still gives one conflict copy less than an offline one: that of the version which the edit replaced.

**Tests.** `TestChangesHaveOneOutcomeWhetherThePeerWasOfflineOrStopped`, `TestResolutionInAStoppedFolderKeepsExactlyWhatItsDiskKept`.

**Cost.** A record grows by 8 bytes for each further head, tag or attribute, and is rewritten when those change. A scan reads the registers of moved and tagged files.
