# An untag is not reported beside an independent tag (open)

- **Found by** an earlier model developer, who documented it as a limit.
- **Symptom:** One device sets and removes a tag while another, which saw neither, sets it. The tag stays, and `conflicts` is empty. Attributes are alike.
- **Cause:** That tag names no claim, exactly like one that is set after the untag.
- **Considered, not built:** New tags could supersede the tombstones that they saw. Stored claims do not, so every tag that was ever removed and set again would
  become a conflict, unless the claim format marked the new ones.
- **Test:** `TestUntagBesideAnIndependentTagIsReported`, an expected failure.
