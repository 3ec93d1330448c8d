# `put` stored a mix of two saves if only the destination was a bundle

- **Found by** a model tester of merges, bundles and databases.
- **Symptom.** It exited with 0.
- **Cause.** The client chose the checks by the local name, and the peer chose the bundle by the remote one.
- **Fix.** The client also looks at the destination. The cost is one request for each directory whose parent is already listed.
- **Test.** `TestPutAppliesTheRulesOfABundleIfOnlyTheDestinationIsOne`.
