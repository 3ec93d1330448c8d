# Bug: folder-move-across-inner-mount-blocks

**Found by.** A model tester of folders.

**Symptom.** An incoming move into or out of an inner drive, or of its mount point, blocked the folder for ever.

**Cause.** The only means was rename(2).

**Fix.** After EXDEV a new node writes the entry, and the old one is removed. A renamed mount point keeps its local name, with a notice.

**Alternatives and limits.** A mount point that is moved to another directory still blocks, with that reason, until it is moved back. To follow it would empty the drive onto the outer disk.

**Tests.** `TestIncomingMovesCrossAndRenameAnInnerDrive`.
