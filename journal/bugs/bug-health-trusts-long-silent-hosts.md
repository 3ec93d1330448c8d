# `health` counted dead hosts long after `repair_after`

- **Found by** a model tester that read the code.
- **Symptom:** With two of three hosts dead, a laptop that connected briefly was told `healthy`.
- **Cause:** A silence grows only while the observing host has a link.
- **Fix:** A report also leaves out a host that does not answer and was last seen `repair_after` ago by the clock. Repairs still wait for the connected time.
- **Test:** `TestHealthOfAHostThatHadNoLinkOmitsHostsThatAreSilentForRepairAfter`.
