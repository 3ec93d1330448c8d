# A failed `join` deleted a recovery key

- **Found by** a model tester of the operator's tools.
- **Symptom.** A recovery key was moved into the directory of a failed `join`. The next failure deleted it.
- **Cause.** `pending.key` marked every setup file as a remnant.
- **Fix.** The credentials are written first, and other files count as remnants only beside them. A recovery key is removed only if they name it and have the pending key as the founder. Otherwise the directory is refused.
- **Test.** `TestRepeatedSetupKeepsFilesThatItDidNotWrite`.
