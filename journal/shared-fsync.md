# One fsync for a small put

**Problem.** A put fsynced its content and then its claim. A client that saves small files in sequence waits for both (T20).

**The obvious change is unsafe.** Writing both records in one group makes errors refuse both, but a power cut can keep the claim's
sector and lose one of the content's. Recovery kept every intact record, so the claim would have replicated and hidden the previous
version behind content that no device has. `TestCrashKeepsNoLocalClaimWithoutTheContentOfItsRequest` shows that at its first seed
when the check is removed.

| Option | Why not |
| --- | --- |
| Discard everything after the first torn record | Damage to the last group before a crash looks the same, and would cost unrelated acknowledged claims. |
| Let recovery decode claims and look their content up | The store knows no claim format, and absent content is normal for received and evicted versions. |
| **A bit in the claim's record header** | Chosen. Recovery skips such a claim if a bad record precedes it in its own group, and nothing proves that group durable. |

The verdict is taken from the pack and the manifest, not from the scan that is in progress, because a second crash can leave the
index's cursor between the torn content and the claim. What remains: if the last group before a crash is damaged after its fsync, the dependent
claims behind the damage in that group are lost with it.

**Gain.** One client put 600 text files of 12 KiB in sequence, with a second keeper on loopback. The 32-core machine had a load of about 300
from other work, and the third run met a stall. The runs alternated; "two fsyncs" is the parent commit, and "one fsync" also has the stack of coders.

| | Saves a second | p50 ms | Author's CPU s |
| --- | --- | --- | --- |
| Two fsyncs, no compression | 78, 201, 197, 301 | 3.2, 3.6, 3.9, 2.8 | 1.17, 1.14, 1.24, 0.93 |
| Two fsyncs | 221, 202, 199, 297 | 3.6, 3.8, 3.9, 2.8 | 1.41, 1.39, 1.34, 1.25 |
| One fsync | 363, 359, 66, 322 | 2.0, 2.2, 7.4, 2.5 | 1.04, 1.05, 1.48, 1.23 |

T20 itself, with 1,000 peers, was not run for this entry. Synced folders still take two fsyncs: their engine makes a file's content durable
before it plans the change. So do files of several chunks, whose completeness the index cannot establish inside the same batch.
