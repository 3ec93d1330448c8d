# Commands for a copy of a peer directory reached the original

- **Found by** a model tester of the operator's tools.
- **Symptom.** `--dir COPY verify` passed a damaged copy, and `project drop` dropped the original's project.
- **Cause.** Both had one token and one API address, and the proof covered only the token.
- **Fix.** `device renew` writes a new token. The proof also tells a client that has the token where the peer's directory is, and the client refuses another one. A random value in `api.address` was rejected, because a backup of a running peer has it too; so was a proof over the path, which differs behind a bind mount.
- **Test.** `TestCommandsForACopyDoNotReachTheOriginal`.
