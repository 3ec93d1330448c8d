# Bug: history-readable-event-omitted

**Found by.** A model tester of recorded requests.

**Symptom.** A follower published no `readable` event for a file whose chunk a local `put` supplied.

**Cause.** That of [history-reimport-never-synced](bug-history-reimport-never-synced.md).

**Fix.** The same.

**Tests.** `TestChunkOfALaterClaimCompletesEarlierClaims`.

**Cost.** None further.
