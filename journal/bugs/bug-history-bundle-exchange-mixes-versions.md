# A member that was opened during an exchange gave a mixed bundle

- **Found by** a model tester of recorded requests.
- **Symptom.** A write that was based on the old version went into the new one.
- **Cause.** The check after the exchange skipped the hard-linked members.
- **Fix.** It covers them, and exchanges back. On Linux, inotify tells which were opened through the new bundle. Copying all members was rejected, because a
  library can have terabytes. A file that is opened through both bundles within the check counts as opened through the new one.
- **Test.** `TestUnchangedMemberStaysWithTheBundleThroughWhichItWasOpened`.
