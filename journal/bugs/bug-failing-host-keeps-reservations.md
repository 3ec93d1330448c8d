# A host that could not write blocked repairs

- **Found by** a model tester of the operator's tools.
- **Symptom:** With EIO on the free blocks of one host, 9 versions stayed short although three hosts had room.
- **Cause:** The fetcher retries after a local error, so the download stayed active and the reservation never ended.
- **Fix:** The store counts failed appends. After three, the host declines its downloads and announces no room, until 30 s after the last.
- **Cost:** Such a host tries again every 30 s, and delays the versions that it reserves then.
- **Test:** `TestOtherHostsTakeTheVersionsThatAHostCannotWrite`.
- **On the way:** A model tester showed that `health` then called the pool full. The host also announces its projects as paused, so the cause is `too_few_hosts`.
