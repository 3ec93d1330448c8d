# An edit of the ignore rules deleted a copied file

- Found by: a model tester of clients.
- Symptom: A file that was copied in while the peer was stopped was removed as an old copy.
- Cause: Any change of the rules started a recovery of the whole folder.
- Fix: The state keeps the former rules, and only what they ignored is identified.
- Test: `TestChangeOfTheRulesLeavesEntriesAloneThatTheyNeverIgnored`.
