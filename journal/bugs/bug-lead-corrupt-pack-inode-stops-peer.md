# Bug: lead-corrupt-pack-inode-stops-peer

**Found by.** A model tester of others' leads.

**Symptom.** One flipped bit in the inode of a pack made `serve` exit.

**Cause.** EBADMSG and EUCLEAN did not count as medium errors.

**Fix.** They do. The blobs of a pack that cannot be examined also leave the index, so they are fetched again.

**Tests.** `TestCorruptInodeCostsOnlyItsPack`.

**Cost.** None.
