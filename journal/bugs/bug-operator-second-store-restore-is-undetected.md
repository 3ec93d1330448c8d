# Bug: operator-second-store-restore-is-undetected

**Found by.** A model tester of the operator's tools.

**Symptom.** After two restores of `store/` under one index, 10 of 20 restored files were never listed, and `reclaim` destroyed them.

**Cause.** Two copies of one pack were continued with different records, and the start compared only lengths.

**Fix.** The pack row identifies its last record, which the start compares for small packs. A start that finds a changed pack appends to none. Reading every bulk pack would slow the start, so no start appends to a bulk pack.

**Tests.** `TestStoreOfAnotherContinuationIsIndexedAgain`.

**Cost.** Each run that writes bulk content starts a new pack.
