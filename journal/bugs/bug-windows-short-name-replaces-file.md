# Bug: windows-short-name-replaces-file

**Found by.** A model that reviewed the assumptions about libraries and operating systems, by reading only.

**Symptom.** Predicted, never observed. On Windows, `get` of `longfi~1.mov` can replace `longfilename.mov`.

**Cause.** `reserveName` does not detect 8.3 aliases.

**Fix.** A name of 8.3 form that the disk finds but does not list is an alias. `get` refuses it, after it has written the earlier siblings. A folder gives it a substitute, where it retried forever. An event with such a name only starts a scan.

**Tests.** `TestShortNameOfAnotherEntryIsRefused`, under Wine 8, and `TestNameThatIsAShortAliasGetsASubstitute`, on a simulated disk. See [Tests under Wine](../tests-under-wine.md).
