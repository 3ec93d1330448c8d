# `health` did not say why the device itself could not count

- **Found by** a model that read the code.
- **Symptom:** It named only a stopped keeper that "did not answer". In a mesh of two keepers, `member remove` of the stopped one is refused for that reason.
- **Cause:** The error of the last remote request replaced the local one.
- **Fix:** It reports both. The refusal stays, because a device without a link cannot tell a lost keeper from its own isolation.
- **Test:** `TestDeviceWithAGapDoesNotCountCopies`.
- **Cost:** None.
