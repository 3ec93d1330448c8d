# A `location` conflict offered a resolution that always failed

- **Found by** the model that ran the testers' random commands in partitions with new seeds (1 of 20).
- **Symptom.** `conflicts --keep` and the page's button failed with "destination is the source or inside it".
- **Cause.** The directory that the lost move chose had since been moved into the entry, and each such conflict listed both resolutions.
- **Fix.** It lists only `discard` then.
- **Test.** `TestLostMoveToAPathInsideItsEntryCanOnlyBeDiscarded`.
