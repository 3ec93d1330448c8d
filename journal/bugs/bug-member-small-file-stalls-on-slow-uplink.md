# Bug: member-small-file-stalls-on-slow-uplink

**Found by.** A model tester of membership and networks.

**Symptom.** At 40 kB/s a file of 1,000,000 bytes never left its author.

**Cause.** That of [store-slow-link-never-delivers-photo](bug-store-slow-link-never-delivers-photo.md).

**Fix.** The same.

**Tests.** `TestUrgentFileCrossesASlowLinkOnce`.

**Cost.** None further.
