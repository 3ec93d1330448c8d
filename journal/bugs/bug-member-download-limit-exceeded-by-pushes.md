# Bug: member-download-limit-exceeded-by-pushes

**Found by.** A model tester of membership and networks.

**Symptom.** At `--download 100kB/s`, a neighbor that saved small files sent 5.9 MB in 10 s.

**Cause.** The limit only slowed reads from a stream with a window of 32 MiB.

**Fix.** A limited peer announces a receive window of a quarter second. A neighbor starts no control message while that much is unacknowledged. Acknowledgments and pings pass, so two limited peers cannot deadlock.

**Tests.** `TestControlMessagesStayWithinTheDownloadLimit`.

**Cost.** A new frame kind. A message that has started is sent whole, so a neighbor can run ahead by one claim or urgent reply.
