# A drop that returned after a restore demoted a keeper

- **Found by** a model tester that read the code.
- **Symptom.** The device followed a project that it had dropped and then kept again.
- **Cause.** The drop arrived first, and `FollowUnconfirmedDrops` answered with a follow that was newer than the keep.
- **Fix.** That follow has the drop's own timestamp, at which the mode that holds more wins.
- **Test.** `TestForgottenDropDoesNotOverrideTheKeepThatFollowedIt`.
