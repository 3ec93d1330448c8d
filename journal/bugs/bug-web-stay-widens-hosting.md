# "Stay in the pool" made a host of all projects

- **Found by** a model tester of the web page.
- **Symptom:** A host of 14 of 30 projects chose Leave and then Stay, and hosted all. Joining with the 14 again did not free the others, which stayed short of copies.
- **Cause:** Leaving empties the list of accepted projects, and the dialog read an empty list as all.
- **Fix:** The catalog derives the last list that was not empty from the claims. The pool status has it as `previous_projects`, and the dialog preselects it.
- **Rejected:** Preselecting the served projects, which omit those of which the host has no copy.
- **Test:** `TestHostThatStaysKeepsItsProjects`, in Chromium.
- **Cost:** None.
- **No bug:** A project stays in the pool while its last host has copies that too few devices confirm, as `pool leave` documents. `health` now names the remedy (`TestProjectWhoseLastHostLeavesIsShortUntilItsCopiesAreSetToZero`). Counting only accepting hosts would lower the confirmations for an eviction from the project's copies to `min_copies` without an administrator, so it was not built. `project set NAME --copies 0` takes the project out.
