# `offload` missed a write that kept the size and mtime

- **Found by** a model tester of clients.
- **Symptom:** A clip was edited in place while the command waited for copies, and it said "safe to erase".
- **Cause:** The last check compared only sizes and mtimes of files.
- **Fix:** It hashes each file again unless its ctime rules out a write, and notices new directories and peer directories. `put` reads a file again if its ctime has changed.
- **Rejected:** Comparing only ctimes. Camera cards have none, and a new extended attribute would fail the offload.
- **Test:** `TestWriteThatKeepsTheSizeAndMtimeIsUnsafe`, `TestNewDirectoryOnTheCardIsUnsafe`, `TestWriteThatRestoresTheMtimeFailsTheReadIfTheBytesDiffer`.
- **Cost:** A writable FAT or exFAT card, and every card on Windows, is read three times instead of twice.
