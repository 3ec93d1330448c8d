# Delayed records gave a file a second copy before another had its first

- **Found by** a model that read the code.
- **Symptom:** Two hosts with room for one copy of each file placed only 32 of 40 files.
- **Cause:** Without the other's record each host took itself for the only one with room, and chose its files at random.
- **Fix:** A host takes files of equal rank in the order of its rendezvous distance relative to the nearest other host. Two hosts thus begin at opposite ends, whatever their records say.
- **On the way:** A queued file at first kept the order from before the other host grew, and 9 of 20 runs failed.
- **Failed attempt:** Pulling records after a change of capacity does not cover those that arrive later.
- **Limit:** Three or more hosts without each other's records can still overlap once they have taken their own shares. Waiting for every record would let one silent host stop all repairs.
- **Test:** `TestEachFileGetsOneCopyFirstWhileRecordsAreDelayed`.
- **Open case:** `TestEachFileGetsOneCopyFirstWhileTheRecordsOfManyHostsAreDelayed` is expected to fail: eight hosts placed 385 to 389 of 400 files in three runs. A host without records cannot tell whether another host has room for its share, so it must either wait or risk the overlap.
