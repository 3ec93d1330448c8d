# Another user's member kept a library from being updated

- **Found by** a model tester that tried public reports against other tools.
- **Symptom.** The folder said that another program was changing it.
- **Cause.** `fs.protected_hardlinks` refused the link.
- **Fix.** Such a member is copied.
- **Test.** `TestMembersThatCannotBeLinkedAreCopied`.
