# Hosts waited for each other after a prune

- **Found by** a model tester of the archive.
- **Symptom:** About 30 of 200 files stayed short, beside idle hosts with room.
- **Cause:** Placement hashes a tree's least permanode, which depended on whether the host had built its rows before its erasure.
- **Fix:** Rows include the permanodes of erased versions, so they are a function of the claims.
- **On the way:** Using only the unerased versions would not do, because each host erases after its own delay. No host takes over from an idle taker: a surplus copy would stay for good.
- **Test:** `TestRowsDoNotDependOnWhenAVersionIsErased`.
- **Cost:** One index row for each erased version. Up to 256 related trees are read.
