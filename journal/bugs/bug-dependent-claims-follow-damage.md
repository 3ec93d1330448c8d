# Bug: dependent-claims-follow-damage

**Found by.** A model that reviewed the code.

**Symptom.** By reading: damage to the last group before a crash cost all later dependent claims of that group.

**Cause.** The replay knew only that some earlier record was bad.

**Fix.** The store asks its owner for the chunks of the claim, and keeps the claim if they are intact in that group. The claim of the damaged chunk itself cannot be told from a torn write, and is still skipped.

**Tests.** `TestDamageInTheLastGroupSparesTheClaimsOfIntactContent`.

**Cost.** None.
