# `member remove` did not check what arrived during its check

- **Found by** a model tester that read the code.
- **Symptom.** A device or project of the member that became known during the check of copies was revoked unchecked, without `--yes`.
- **Cause.** The removal synced the catalog again after the check, and acted on the new one.
- **Fix.** It is committed only if each of the member's devices and subscriptions was known before a check. Otherwise the check is repeated, up to three times in all.
- **Test.** `TestMemberRemovalChecksTheProjectsAndDevicesThatArriveDuringItsCheck`.
- **Cost.** None without such a change. No check can cover a file that the member saves after it.
