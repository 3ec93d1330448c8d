# Bug: windows-short-name-replaces-file

**Found by.** A model that reviewed the assumptions about libraries and operating systems, by reading only.

**Symptom.** Predicted, never observed. On Windows, `get` of `longfi~1.mov` can replace `longfilename.mov`.

**Cause.** `reserveName` does not detect 8.3 aliases.

**Fix.** None was attempted; the bug is open. A name that is an alias of another entry should be refused.

**Tests.** None. It needs a file system with 8.3 aliases.
