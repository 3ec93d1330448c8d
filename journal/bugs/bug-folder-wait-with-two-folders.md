# Bug: folder-wait-with-two-folders

**Found by.** A model tester of folders.

**Symptom.** `wait` returned while the first folder lacked a file that was saved in the second.

**Cause.** Each folder was awaited once, in order.

**Fix.** All are scanned, then the project and its merges are awaited, and then all folders again.

**Tests.** `TestWaitCoversWhatOneFolderSendsToAnotherOfTheDevice`.

**Cost.** A second scan, with several folders of one project or after a merge.
