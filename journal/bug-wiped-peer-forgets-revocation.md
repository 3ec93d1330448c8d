# Open: a wiped or restored peer accepts a revoked device until it syncs

- **Found by** a model that read the journal and the docs.
- **Symptom.** The revoked device opens a link, and its claims are then valid everywhere.
- **Cause.** The revocation was in the lost store.
- **Fix.** None. A copy in `credentials` was considered: it would cover a wipe of only the store, but no restore, and a stored revocation counts only with its author's whole chain. In general such a peer equals one that was offline during the revocation, and cannot tell which neighbor to trust. [Probes](bug-member-laptop-stays-with-removed-member.md) now keep that state from lasting.
- **Test.** `TestWipedPeerRefusesARevokedDevice` is expected to fail.
