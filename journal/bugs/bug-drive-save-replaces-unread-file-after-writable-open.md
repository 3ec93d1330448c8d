# A save on the drive replaced a file that no program had read

- **Found by** `mixed`, seed 640045, with 40 peers. The cause is an inference from its history; the test gives the same loss.
- **Symptom:** Two folders had created `script.txt` at once. A program on the drive read one of them, and saved it by a rename after the other had taken the name. That one was then only in `history`.
- **Cause:** The drive recorded what was loaded through a name only when a file was opened read-only. This program read through a writable handle.
- **Fix:** A read records the name of its slot.
- **Test:** `TestSaveOverAnUnreadReplacementIsAConflict/writable_handle`.
