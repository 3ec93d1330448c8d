# `put` of a member with `--copies` failed

- **Found by** a model tester of the clients.
- **Symptom.** It exited with 3 after it had saved the member.
- **Cause.** The claim references the bundle's root, not the member's.
- **Fix.** The API counts the copies of the bundle's version for a member.
- **Test.** `TestPutOfAMemberWaitsForTheCopiesOfItsBundle`.
