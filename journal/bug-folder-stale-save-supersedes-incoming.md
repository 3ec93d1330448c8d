# Bug: folder-stale-save-supersedes-incoming

**Found by.** A model that wrote the limits of folders.

**Symptom.** A program that loaded a file before an incoming version arrived supersedes that version when it saves. There is no conflict copy; only `history` has the version.

**Cause.** The base of a save is the version on the disk. The disk does not show which version the program loaded.

**Fix.** None was attempted; the bug is open. A fix needs evidence that the program read the incoming version.

**Tests.** `TestSaveOfAStaleBufferKeepsTheIncomingVersion`, which is expected to fail.
