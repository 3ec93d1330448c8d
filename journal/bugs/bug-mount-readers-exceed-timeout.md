# Many readers of a streaming mount outlasted its timeout

- **Found by** a model tester of clients.
- **Symptom:** With `--timeout 10s`, 14 readers of unavailable files took 30 s.
- **Cause:** The kernel sent only 12 background reads at a time, the default of go-fuse.
- **Fix:** The limit is 256.
- **Test:** `TestReadersOfUnavailableFilesWaitInParallel`.
