# Hosts left a repair to each other for good

- **Found by** `pool`, seed 650075, with 40 peers. The cause is an inference: the hosts' indexes had not been flushed.
- **Symptom:** After a revocation, 11 of 17 files kept two copies for 90 s. One of three possible hosts had taken the other six. The other two had been killed shortly before.
- **Cause:** A repair ranked the hosts differently from a new file, and a tree counted as a repair if its row had an entry of a former host. A host that loses its memtable never gets the log of a revoked host again.
  So it ranked for a new file and chose another host, which ranked for a repair and chose the first. That needed hosts over 75% full, until [small files got their own ranking](../host-limits.md).
- **Fix:** The ranking depends only on the copies that count. The last copy of a large tree ranks as a repair, and a small tree has one ranking.
- **Cost:** In a pool with groups, one host repairs a project's small files.
- **Test:** `TestTakersDoNotDependOnTheEntriesOfARevokedHost`.
