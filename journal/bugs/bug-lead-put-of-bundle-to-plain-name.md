# Bug: lead-put-of-bundle-to-plain-name

**Found by.** A model tester of clients.

**Symptom.** Two saves of a library by `put` to a name that matches no pattern were merged file by file.

**Cause.** `startBundle` looked only at the name, although the request had `bundle=true`.

**Fix.** Such a request creates a bundle at any new path. An existing plain directory still gets the files added, and so does any such path while the device is catching up.

**Tests.** `TestWholeBundleIsReplacedUnderANameThatMatchesNoPattern`.
