# A prune never freed a version that survived a purge

- **Found by** a model that read the code.
- **Symptom:** A concurrent upload kept a file through a purge, and the file was then replaced. No prune selected the old bytes.
- **Cause:** Its content operation counts as purged, and the purge spares what an upload's confirmation keeps.
- **Fix:** A prune treats such a version as an ordinary one, and names its confirmations too. The purge then leaves it to the prune, and does not undo that erasure.
- **On the way:** As an expected failure, the test failed once under load: the first keeper had erased the version before the confirmation arrived, and had not fetched it again.
- **Test:** `TestPruneErasesAReplacedVersionThatSurvivedAPurge`.
