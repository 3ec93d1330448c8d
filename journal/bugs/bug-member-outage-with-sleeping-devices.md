# A short outage separated the running devices of a sleeping mesh

- **Found by:** a model tester of membership and networking.
- **Symptom:** Two running devices among 600 had not synced 92 s after an outage of 8 s.
- **Cause:** The retry delay grew with the rank on the ring, which counts the devices that are off.
- **Fix:** The 32 devices that were linked last have at most rank 2, and their retries precede those of other distant devices. The cost is up to 32 more dials a minute while they are off and no nearer device runs.
- **Test:** `TestLastNeighborIsRedialedInTimeWhileAllOthersAreOff`.
