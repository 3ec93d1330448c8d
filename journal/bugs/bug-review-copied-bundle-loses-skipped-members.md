# A bundle that was copied in place lost its list of skipped members

- **Found by** a model, by reading the code.
- **Symptom.** The end of a rule then deleted them.
- **Cause.** The list is named by the inode number of the directory.
- **Fix.** It follows the record to the new inode number. A new bundle discards a list that it finds.
- **Test.** `TestEndOfARuleDeletesNoMemberOfABundleThatWasCopied`.
