# Bug: lead-head-exception-publishes-repository

**Found by.** A model that read the fixes of regressions.

**Symptom.** `.git/*` followed by `!.git/HEAD` published the whole repository.

**Cause.** Only the verdict for `HEAD` counted.

**Fix.** A repository is also ignored if the rules exclude a file in it that none of them names. A probe of `objects` or `config` would let an unrelated rule stop its sync.

**Tests.** `TestExceptionForHEADDoesNotIncludeARepository`.
