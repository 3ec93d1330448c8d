# `join` inside a synced folder published the new key

- **Found by** a model tester of membership.
- **Symptom.** The project had `pending.key`, with the bytes of the later `device.key`.
- **Cause.** `join` writes `pending.key` first, and a peer directory was recognized only by `device.key`.
- **Fix.** That of [the copied directory](bug-member-copied-peer-directory-leaks-keys.md), which covers `pending.key` and its temporary file.
- **Test.** `TestSecretFilesAreSkippedWhateverLiesBesideThem`.
