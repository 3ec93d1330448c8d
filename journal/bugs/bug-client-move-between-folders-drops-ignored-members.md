# Moving a library out of its folder deleted its ignored members

- **Found by** a model tester of the clients.
- **Symptom.** No device listed the clip.
- **Cause.** The move is a delete of the whole bundle, and the disk has only a part of it.
- **Fix.** The delete of a bundle with ignored members is held. The cost is a `folder confirm` for an intended one.
- **Test.** `TestDeleteOfABundleWithIgnoredMembersIsHeld`.
