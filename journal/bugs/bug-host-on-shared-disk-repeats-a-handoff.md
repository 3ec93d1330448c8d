# Hosts on a shared disk repeated a handoff without end

- **Found by** an upgrade of 20 hosts of 0.2.0 that were all on one disk.
- **Symptom:** `health` rightly reported one copy of each file. But each host showed 125 KiB "arriving" for minutes, had links to all others and sent 25 kB of records a second.
- **Cause:** A file that lacks a copy and has no taker is stuck. A host then reserved it for a handoff even if its disk already had a copy. It lost the election, which counts disks, and began again.
- **Fix:** `MayGive` requires a disk without a counted copy.
- **Test:** `TestHostMakesNoRoomForATreeThatItsDiskHas`.
