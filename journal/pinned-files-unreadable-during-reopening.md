# Pinned files that seemed unreadable after a truncated pack

**Problem.** A model tester's script truncates the bulk pack of a follower with 1,500 pinned files, runs `verify` and `wait`, sleeps 45 s and reads all files offline.
Once, on a loaded machine, the follower was `synced` and 808 reads failed. Only the script's last line was kept.

**Wrong guesses.** Reading found no race between the scrub's drops, the reindex and the pin watch. A download cannot hide the truncation, because each append checks the pack's length first.
`wait=1ms` does not fail a read of a complete file.

**Cause.** The peer checks its packs once a minute. The truncated pack still has 14 indexed blobs, so the first check makes the peer reopen, and its API refuses connections for over a second.
The script counts a refused connection as an unreadable file. Its reads normally end before that check: they began 50 to 53 s after the peer's start, and took 2 s. A run that is 7 s slower meets it.

| Reads repeated from 57 s to 68 s after the start | Runs | Result |
| --- | --- | --- |
| With the truncation | 2 | The peer reopened at 60 s. Passes of 1,500 reads had 99 to 1,500 failures, all refused connections. Each pass before and after had none, with the keeper stopped. |
| Without it | 1 | No failure |

No file was absent and no answer was wrong, so nothing was changed. That the one original run failed this way is an inference, since its log is gone.
