# Bug: folder-renumbering-shifts-tags

**Found by.** A model tester of folders.

**Symptom.** Renumbered files and a new first one shifted every tag and history by one.

**Cause.** Any file at a recorded name was a save, whatever had become of the previous one. Without inode numbers, an occupied name was never matched by bytes.

**Fix.** The previous file counts as a backup only under a new name in its directory, or under a derived one. engine/renumbering.go applies the same rule by bytes.

**Tests.** `TestRenamesWhileStoppedKeepIdentities`.

**Cost.** A program that moves its backup to another directory under the same name now moves the history along.
