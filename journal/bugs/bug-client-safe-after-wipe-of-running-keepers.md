# Bug: client-safe-after-wipe-of-running-keepers

**Found by.** A model tester of clients.

**Symptom.** The verdict stayed "safe" after `store/` was deleted on two running keepers.

**Cause.** Copies were confirmed from the index and open handles.

**Fix.** `CheckPacks` compares the directory with the index before each answer and once a minute. After a difference the peer reopens, which records the loss.

**Tests.** `TestCheckPacksFindsWhatOpenHandlesHide`.

**Cost.** A directory listing and a `stat` of each checked pack for each query. Large stores reuse a result for up to 5 s.
