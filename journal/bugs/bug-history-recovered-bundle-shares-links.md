# A kill during an exchange published a `recovered-*` bundle that nobody saved

- **Found by** a model tester of recorded requests.
- **Symptom.** An edit of the new bundle changed the displaced one too.
- **Cause.** The fingerprint of the displaced bundle covered the hard-linked members.
- **Fix.** The record lists them, and the fingerprint omits them. A bundle that is recovered first gets its own copies.
- **Test.** `TestKillAtEachStepOfAnExchangeAndALaterEditLeaveOneWholeBundle`, `TestBundlesThatAreBothInUseStayWholeAndShareNoFile`.
