# Bug: folder-ignored-directory-livelock

**Found by.** A model tester of folders.

**Symptom.** An incoming file with the name of an ignored directory kept a core busy for ever.

**Cause.** `chooseLocalName` took the name for a new entry and requested a listing, which skipped it and cleared the backoff.

**Fix.** The incoming entry takes a substitute, and gets the name once that is free.

**Tests.** `TestIncomingFileWhoseNameAnIgnoredDirectoryHasGetsASubstitute`.
