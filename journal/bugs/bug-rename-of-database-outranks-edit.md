# A rename of an offloaded database displaces a concurrent edit (open)

- **Found by** a model tester of the clients.
- **Symptom.** The unedited image has the new name, and the edit is a reported conflict copy. Nothing is lost.
- **Cause.** The folder publishes the image as an edit before the move, because the stored log does not move.
- **Considered, not built.** If the log moved too, its move would survive the delete that follows the edit, and each `get` of the directory would fail for it.
  An image with the rank of its base would leave the edit primary, but still give a conflict copy. Undoing the publication would lose the commits of the log.
- **Test.** `TestRenameOfADatabaseWithAStoredLogKeepsAConcurrentEdit`, which is expected to fail.
