# Commands reported a member of a bundle as absent

- Found by: a model tester of the operator's tools.
- Symptom: `copies`, `fetch` and `evict` exited with 3 for a readable file.
- Cause: those routes and `unpin` did not call `ExplainRefusal`.
- Fix: they call it, as `pin` does.
- Test: `TestRetentionCommandsRefuseABundleMember`.
