# One flipped bit in a record header left a gap in every project

- **Found by** a model tester of the store's fixes.
- **Symptom:** the file was fetched again, but `verify` exited with 4 and `status` warned until each project was accepted, even one that was created later.
- **Cause:** a replay recorded each damaged header as lost bytes, which no received claim replaces.
- **Fix:** the replay hashes the bytes after the header. If that matches the remains of the ref, the record is known: content opens no gap, and the gap of a claim ends when it returns. A created project accepts the earlier losses.
- **Test:** `TestRecordWithADamagedHeaderIsIdentifiedByItsPayload` and `TestProjectThatIsCreatedAfterALossHasNoGap`.
- **Cost:** none. Damage to several adjacent headers, or to a header and its payload, still needs `project accept`.
