# A leaving host said that it held 0 versions

- **Found by** a model tester of recorded requests.
- **Symptom:** With a damaged copy that no other device had, `pool leave` did not finish and gave no cause.
- **Cause:** The hold of the tree stays, but the host's records, which the message counted, omit an incomplete tree.
- **Fix:** The message counts the damaged versions and gives the remedy. The host still waits, because it has all that is left of them.
- **Cost:** None.
- **Test:** `TestLeavingHostNamesTheDamagedCopyThatItCannotHandOver`.
