# `offload` accepted a card that lacks a file which its manifest lists as `failed`

- **Found by** a model tester of the clients, by reading.
- **Symptom.** No mismatch, although the manual names a listed file that is absent as one.
- **Cause.** Such a record has not the original's hashes, so it was dropped as a whole.
- **Fix.** It requires the file, in a history and in a stand-alone manifest. Its hashes are still not compared.
- **Test.** `TestAbsentFileThatAManifestListsAsFailedIsAMismatch`.
