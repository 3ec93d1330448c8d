# An evicted file in a folder was never offered

- Found by: a model tester of others' leads.
- Symptom: After the other keepers had lost their stores, no device could read it.
- Cause: A folder never read an evicted file back for others.
- Fix: A scan reads it back if a device is waiting for it and none in reach stores it.
- Test: `TestEvictedFileIsReadBackForKeepersThatHaveLostIt`.
- Costs and attempts: That can take until the next scan, 10 minutes.
