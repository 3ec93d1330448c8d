# Bug: member-download-limit-fetches-duplicates

**Found by.** A model tester of membership and networks.

**Symptom.** At `--download 50kB/s` with five neighbors, 3 MB took over 152 s and 7.7 MB.

**Cause.** A slow reply was requested again from each untried neighbor, although all shared the limit.

**Fix.** No request is repeated while the limit slows its link. Without a limit, a unit that two sources are sending is not also requested from an untried one.

**Tests.** `TestDownloadLimitCausesNoRepeatedRequests`.

**Cost.** A slow downlink without a limit can still carry duplicates.
