# A put while catching up overwrote a moved file

- Found by: a model tester of recorded requests.
- Symptom: The new clip replaced the bytes of one at another path.
- Cause: The put took its base from a fold that lacked the move.
- Fix: While catching up, a put supersedes only a given base or another such put.
- Test: `TestPutOnARestoredStoreDoesNotOverwriteAMovedFile`.
- Costs and attempts: A put over a file of a restored store makes a conflict copy. A put into a directory that was moved follows that directory, as it
  does offline.
