# A follower freed an offload below the requested copies

**Symptom.** A follower that was short of space ran `offload` with two keepers and the default of three copies. It freed its own copies once both keepers had confirmed, so the card never became safe to erase.

**Cause.** The requested count was recorded only by the first verdict, after the import and the read-back. Uploads from the page had the same gap.

**Fix.** `offload` passes the count with its import, and an upload records it before each batch's claim.

**Not covered.** `put --copies` of a single file records the count with its first query, a moment after the save.
