# A keeper with a full disk ignored a purge

- **Found by** a model tester of the archive.
- **Symptom:** It served the file and freed nothing.
- **Cause:** It could store neither the lists nor the claims of the exchange.
- **Fix:** It requests the lists by their refs, and stores them and the refused claims in the space of the ballast.
- **On the way:** With the lists alone the file was hidden but not freed. The exchange needs the catalog's refused claims stored too.
- **Test:** `TestDeviceWithAFullDiskHidesAndErasesPurgedFiles`.
- **Cost:** Up to half of the ballast. A larger backlog still waits for space.
