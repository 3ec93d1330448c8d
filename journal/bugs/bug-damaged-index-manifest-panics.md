# One flipped bit in the index's MANIFEST crashed the peer

- **Found by** a model tester's load script for the store, in one of 20 seeds. Its trace was not kept.
- **Symptom:** Pebble panicked after a bit of an index file was flipped.
- **Cause:** Pebble takes a damaged record for the end of its MANIFEST. The first record lists the tables, and only the second has the last sequence number.
  With the second damaged, Pebble opened all tables and numbered new writes from 10. The old keys were hidden, and reappeared as the numbers rose.
  A compaction that met one key twice with one number panicked: `invariant violation: \x0f#10,SET and \x0f#10,SET out of order`.
- **Fix:** Before it allows compactions, `openIndex` compares each table's highest sequence number with the next one. A higher one makes the store rebuild the index.
- **What did not find it:** 2,397 random flips in a small index, about 80 checksum errors injected into running peers, and nine further load runs with mostly this fault.
  The flip must hit that record while the tables of the first still exist. Reading `versionSet.load` did.
- **Test:** `TestDamageToAnyRecordOfTheIndexManifestLosesNothing`, which panics without the fix.
- **Cost:** Each start reads the list of tables from memory.
