# A restart on a full disk forgot a revocation

- **Found by** a model that read the journal and the docs.
- **Symptom.** A peer that had received a revocation on a full disk accepted the device again after a restart.
- **Cause.** Catalog claims that the store refused were applied only in memory.
- **Fix.** Refused admissions, revocations and recovery statements are written again, and may then use the ballast. A disk that takes no write at all, a wipe and a restore still lose them until the next sync: nothing local can hold them, and refusing every link would prevent that sync.
- **Test.** `TestRevocationSurvivesARestartOnAFullDisk`. `TestRevocationsTakeEffectOnAFullDisk` now deletes the ballast and leaves no free byte, so that it still covers the claims in memory.
