# `get` of a bundle through a symlink mixed two versions

- **Found by** a model tester of the clients.
- **Symptom.** `get film/Cut.fcpbundle current/` wrote the members into the old library one by one.
- **Cause.** Only the name of the symlink was compared with the patterns.
- **Fix.** The name of its target counts too, in NFC, as in `put`.
- **Cost.** None.
- **Test.** `TestGetThroughASymlinkReplacesTheBundle`.
