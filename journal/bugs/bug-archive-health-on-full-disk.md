# A host with a full disk reported `healthy`

- **Found by** a model tester of the archive.
- **Symptom:** Five new versions were short of copies.
- **Cause:** It counted only the claims that it had stored.
- **Fix:** A device that refuses claims or is read-only does not count, so another answers.
- **Test:** `TestDeviceThatCannotStoreClaimsDoesNotCountCopies`.
- **Cost:** The state is `unknown` if no other device can count.
