# On exFAT an ignored file kept a library from being updated

- **Found by** a model tester of the operator's tools.
- **Symptom.** The folder said that another program was changing it.
- **Cause.** A file with a member's size and mtime changed the stat signature only in the scan that lists ignored directories.
- **Fix.** Only members count as twins.
- **Test.** `TestIgnoredTwinOfAMemberDoesNotPreventAnExchange`.
