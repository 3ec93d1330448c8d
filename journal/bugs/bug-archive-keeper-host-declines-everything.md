# A keeper that was also a host declined every new file

- **Found by** a model tester of the archive.
- **Symptom:** It began once many other versions were unavailable.
- **Cause:** After the fetcher had dropped a stalled download, it called every tree without a download unavailable, complete ones included.
- **Fix:** `GetDownloadState` says that only of a missing tree, for all of its callers.
- **On the way:** A test with 200 current versions passed without the fix. Current versions need more than 4,096.
- **Test:** `TestKeeperThatIsAHostTakesCopiesWhileManyVersionsAreUnavailable`.
- **Cost:** One index lookup in that state.
