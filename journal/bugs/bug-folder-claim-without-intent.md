# A folder committed a claim before it had saved its intent

- Found by: the folder simulation, seeds 41672 and 61717.
- Symptom: A crash in that moment could make the folder publish a change twice.
- Cause: Two changes of one round repeated the same side of a conflict. A claim has one operation for each register, so the plan committed the first change early.
- Fix: `PublishChanges` plans each change apart, and refuses it as stale if it writes a register of an earlier one. The next round plans it on a new snapshot.
  That replaces the special case for the root of a cycle.
- Test: `TestChangesThatWriteOneRegisterSaveTheirIntents`.
