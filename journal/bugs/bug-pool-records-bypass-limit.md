# Open: the pool's holding records bypass `limit`

- **Found by** a model tester of recorded requests.
- **Symptom.** A restarted host of 40,000 files with an upload limit of 16 kB/s sent 694 kB in 8.4 s.
- **Cause.** Records travel as the responses of calls, which no limit covers.
- **Not attempted.** A host pulls from one neighbor at a time, and gives up on a page of 256 KiB after 10 s. With throttled responses, one limited host would hold up the records
  of all others, whose silence starts repairs. A fix needs concurrent pulls with an idle timeout first.
- **Test.** `TestLongResponseStaysWithinTheUploadLimit` is expected to fail.
