# A paused relay made every `join` fail

- **Found by** a model tester of recorded histories.
- **Symptom.** The issuer was reported as unreachable although its other relay worked.
- **Cause.** Only the connections were raced, and a paused peer accepts one, so each retry chose it again.
- **Fix.** A retry dials a forwarder that has failed only if no other device answers.
- **Test.** `TestInviteBypassesAPausedForwarder`.
