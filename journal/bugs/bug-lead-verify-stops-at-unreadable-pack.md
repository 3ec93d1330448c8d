# Bug: lead-verify-stops-at-unreadable-pack

**Found by.** A model tester of others' leads.

**Symptom.** One pack without read permission ended `verify`.

**Cause.** The scrub returned at its first error.

**Fix.** It continues, and reports the pack at the end. That alone failed the reproduction, because the search for affected files read tree nodes from the same pack. Its records are therefore quarantined too.

**Tests.** `TestScrubContinuesAfterAPackThatItMayNotRead`.

**Cost.** The content of such a pack is fetched again.
