# `offload` extended another card's manifest

- **Found by** a model tester of clients.
- **Symptom:** After the clips of one card were moved away, a second card with their names was recorded as `verified`.
- **Cause:** Only the names of the stored generations were compared.
- **Fix:** The sizes and hashes of those generations are compared with the card before the import.
- **Test:** `TestManifestOfMovedClipsRefusesAnotherCardWithTheirNames`.
- **Cost:** A file that a stored manifest lists and that this device lacks is read once more.
