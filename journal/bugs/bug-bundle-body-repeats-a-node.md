# A keeper could never fetch some versions of a bundle

- **Found by** [the store's load](../store-load.md), once in 20 seeds and without logs. The cause was then found by reading the code.
- **Symptom:** Keepers stayed `syncing` without the root blob of 5 and 13 versions of a bundle. A restart and `verify` did not help, and every member was readable.
- **Reasoning:** `verify` watches every neighbor, so it was not the search. The readable members showed that a holder existed. What differs between keepers and survives a restart is the base of the request.
- **Cause:** A member's node is a leaf of the bundle's tree. One such leaf in 64 ends a node, and the next node then has the same children as the member's, so it is the same blob.
  The body of the version listed it as a new node and as a new chunk. The receiver took the repetition for an unrequested blob, closed the link, and sent the same request on the next one.
- **Fix:** A body has each blob once. After a wrong body, the tree is fetched node by node, so no fault of that kind can block it.
- **Wrong guesses:** A full disk; an eviction of the last copy; versions that a full queue had dropped; that every large member shares nodes with its bundle.
- **The fix broke `TestWrongDeltasAreRefused`.** Its member offered a tree and served it only as a delta, never as blobs, which no real holder does. It now repeats the wrong delta and serves the blob,
  and then serves a further version only as a correct delta, which keeps the check that the test's encoding is right.
- **Tests:** `TestBlobThatIsBothNodeAndLeafIsSentOnce`, `TestTreeWithAWrongDeltaIsFetchedByItsNodes`. The seed itself does not fix the timing, so that run cannot be repeated.
