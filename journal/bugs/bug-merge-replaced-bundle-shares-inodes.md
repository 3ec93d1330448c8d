# The directory that `get` keeps shared files with the new bundle

- **Found by** a model tester of merges, bundles and databases and a model tester of the clients.
- **Symptom.** A write in place changed both.
- **Cause.** Large unchanged members were hard-linked from it.
- **Fix.** They are copied if the directory is kept, which costs their size.
- **Test.** `TestKeptBundleSharesNoFileWithTheNewOne`.
