# A larger merge dropped a row of a listed merge

- **Found by:** a model tester who diagnosed failed runs of the `mixed` workload.
- **Symptom:** After a wipe, an edit survived only inside a merge. Two more edits arrived, and their merge replaced that one without the row.
- **Cause:** A merge read only heads, and the fold prefers the record with the most inputs.
- **Fix:** A record takes the place of an unreadable head. If a result would still lack an input of a listed record, the listed versions are merged as wholes instead.
- **Test:** `TestLargerMergeKeepsEveryEditOfAListedMerge`.

Two records that were computed apart can still overlap. The next attempt then merges the unlisted one in. If that overlaps, the lost head stays listed as
an unavailable conflict copy, and the unlisted merge stays in the history. Listing both records was rejected: deleting one would supersede their shared input.
