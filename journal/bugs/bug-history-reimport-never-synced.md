# Bug: history-reimport-never-synced

**Found by.** A model tester of recorded requests.

**Symptom.** A keeper stayed `syncing` after a local `put` of 1,500 photos that it was missing.

**Cause.** A claim whose only chunk was stored left the missing rows of earlier claims with that root.

**Fix.** The indexer looks the resolved roots up among the project's missing trees and completes them. The rescan of dropped trees finds content that came through another project.

**Tests.** `TestChunkOfALaterClaimCompletesEarlierClaims`.

**Cost.** One index seek for each complete file of a claim, while the project has missing trees.
