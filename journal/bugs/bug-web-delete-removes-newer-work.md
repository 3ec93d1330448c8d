# Delete of a directory removed work that the page had not shown

- **Found by** a model tester of the web page.
- **Symptom:** An edit and a new file that arrived while the dialog was open were deleted without notice.
- **Cause:** The only precondition of a directory was its permanode.
- **Fix:** The page reads a fingerprint of the subtree before it opens the dialog. The peer compares it under the lock of the delete, and refuses the whole delete after any change. The first attempt refused every directory within a bundle, which has no fingerprint; the version of the bundle is its precondition. Its newer members stay, which the page used to report as "Deleted".
- **Rejected:** Listing the files in the page and deleting each by its version, which is not atomic and takes a request for each file.
- **Test:** `TestDeleteOfADirectoryKeepsWorkThatArrivedDuringItsDialog`, `TestBundleAndItsDirectoryAreDeleted`, in Chromium.
- **Cost:** Two more walks of the directory.
