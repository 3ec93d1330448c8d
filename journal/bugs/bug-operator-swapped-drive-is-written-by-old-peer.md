# Bug: operator-swapped-drive-is-written-by-old-peer

**Found by.** A model tester of the operator's tools.

**Symptom.** The peer of an unplugged drive wrote packs into the next drive at that mount point, and confirmed a copy from them.

**Cause.** Files are opened by path, and nothing compared the directory with the locked one.

**Fix.** The peer directory and `store/` are pinned by identity. The store, the index and `atomicfile` check the pin before each change, and `serve` exits without closing once the directory is gone. The few other writers are covered only by that exit.

Rejected: `os.Root`, which each component would have had to adopt.

**Tests.** `TestStoreWritesNothingIntoADirectoryThatReplacedItsOwn`, `TestPeerExitsWithoutChangingADirectoryThatReplacedItsOwn`.

**Cost.** A `stat` for each created file, and one every 2 s.
