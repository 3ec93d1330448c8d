# Bug: store-offline-get-breaks-all-links

**Found by.** A model tester of the store.

**Symptom.** After a failed `get` of 40,000 files, each new link of the peer was closed at once.

**Cause.** Each abandoned read kept a download, and each download sent a watch, beyond the link's limit of 32,768.

**Fix.** A peer keeps at most 16,384 watches and requests open on a link. Further watches wait, and take turns with those that got no offer. Stalled downloads without a reader are dropped down to the pool's bound.

**What failed.** The first fix also made a source skip the offers for watches that had ended. A range then waited in vain for a node whose watch a download of the same subtree had replaced, which `TestSequentialRangesReadAhead` showed under load. The skip is gone, a node's watches are repeated, and `TestRangeFinishesBesideADownloadOfItsTree` covers it.

**Tests.** `TestAbandonedReadsCloseNoLinkAndAreDropped`.

**Cost.** Beyond 8,192 small or 2,048 large files, a follower's failed reads do not resume by themselves.
