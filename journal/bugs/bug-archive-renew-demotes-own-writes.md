# `device renew` turned a follower's own files into cache

- **Found by** a model tester of the archive.
- It is the same bug as [bug-operator-renew-demotes-own-files.md](bug-operator-renew-demotes-own-files.md).
- **Test:** `TestWrittenFilesStayRequiredUnderANewDeviceKey`.
