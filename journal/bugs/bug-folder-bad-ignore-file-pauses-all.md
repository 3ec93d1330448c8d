# Bug: folder-bad-ignore-file-pauses-all

**Found by.** A model tester of folders.

**Symptom.** One `put` of a UTF-16 rule file paused every folder, also after its correction.

**Cause.** Each folder installed the file, and each session then ended while loading it.

**Fix.** An invalid version is not written, and is reported. An invalid file on the disk holds only outgoing content, so a correction still arrives.

**Tests.** `TestInvalidRulesInTheProjectAreNotWrittenAndCanBeCorrected`.
