# An untag is not reported beside an independent tag

- **Found by** an earlier model developer, who documented it as a limit.
- **Symptom:** One device sets and removes a tag while another, which saw neither, sets it. The tag stays, and `conflicts` is empty. Attributes are alike.
- **Cause:** That tag names no claim, exactly like one that is set after the untag.
- **Fix:** The zero ref stands for a register's initial state. A new untag supersedes it, a value that names no claim counts as its successor, and a later tag
  supersedes the untag. Stored untags lack that ref, so they become no conflicts. The encoding and the listings are unchanged.
- **Test:** `TestUntagBesideAnIndependentTagIsReported`, `TestUntagOfAMergedDirectoryIsReported`.
- **Cost:** One ref in each of the two claims. An untag by an earlier release stays unreported: a tag after it and a tag beside it are equal claims.
