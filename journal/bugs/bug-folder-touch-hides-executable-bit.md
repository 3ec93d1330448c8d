# After a `touch`, a folder never got another member's executable bit

- Found by: a model tester who reviewed fixes of folders.
- Symptom: One member ran `touch` and another `chmod +x`, both offline. The first folder was `synced` without the bit.
- Cause: The new mtime was published with the project's bit, and the record then stated that the disk had it.
- Fix: A new mtime yields to a remote change of the bit, as it does to an edit.
- Cost: That `touch` is undone.
- Test: `TestTouchDoesNotHideAConcurrentExecutableBit`.
