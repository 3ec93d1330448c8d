# A hidden writer lost its writes to a replaced member of a bundle

- **Found by** a model that wrote the limits of folders.
- **Symptom.** A program of another user or machine wrote to a member that an exchange had removed.
- **Cause.** Only single files were watched or retained after their removal.
- **Fix.** The removal of a former bundle passes each file that the new one lacks to the same code, which gives a `recovered-*` file.
- **Cost.** One open for each removed member. On a network drive it takes space for 10 more minutes.
- **Test.** `TestLateWriteToAnotherUsersMemberIsRecovered`, and the case `member` of `TestLateWriteOfAnotherMachineIsRecovered`.
