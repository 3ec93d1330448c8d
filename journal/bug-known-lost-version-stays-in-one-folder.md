# A version that every store has lost stays in one folder (open)

- Found by: the fault tests of the first round.
- Symptom: the folder is `blocked` and differs from the others until `folder confirm`. If only the content of a version is lost everywhere, each
  folder keeps its previous file.
- Cause: the claim, or the bytes, are on no device in reach.
- Why there is no fix: the folder cannot tell a lost claim from one whose holders are switched off. If they return with later changes, a version
  that it had published again would revert those. Lost bytes cannot be computed.
- Test: `TestFoldersBecomeEqualAfterEveryStoreHasLostAVersion`, expected to fail.
