# One restore made three files of one document

- **Found by** `mixed`, seed 401147, on 985082e. Its history was not kept, and ten further runs of that build and seed passed.
- **Evidence:** In that schedule only one peer of the project loses data. Peer 17, which has a folder, is restored at 8.7 s and starts on the other side of a partition from the peers that have the newest edits. It edits the document at 10.4 s.
  The one replay that I examined ended with two files, which the checker allows for one restore. Another folder's peer listed three unmerged versions at that time.
- **Cause, by inference:** The restored peer counts as reconciled once any caught-up device answers, also one that lacks its later claims. It then publishes each file that it cannot identify as a new one:
  the edited document, and a conflict copy that is still in the folder. The test does exactly that, and ends with two or three files. No bytes are lost.
- **Not fixed.** A conflict copy's name has a prefix of its content's hash, but not its file. Waiting for all subscribers would block a restored folder while any of them is off.
- **Test:** `TestRestoredDeviceKeepsBothSidesOfAConflictVersionsOfOneFile`, expected to fail.
