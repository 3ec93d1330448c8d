# `If-Match` on a member was not atomic

- **Found by** a model tester of the clients.
- **Symptom.** A PUT brought a deleted bundle back.
- **Cause.** The condition was checked under a mutex that only edits of members take.
- **Fix.** The save requires that the version which was read is still listed, and the edit starts again if it is not.
- **Test.** `TestConditionOnAMemberIsAtomicWithADeleteOfTheBundle`.
