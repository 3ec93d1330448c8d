# Accepting one project ended the catch-up of all

- Found by: a model tester of recorded requests. It is the same bug as
  [operator-accept-ends-other-projects-catch-up](bug-operator-accept-ends-other-projects-catch-up.md).
- Symptom: After a wipe, `project accept notes` made `film` synced and empty, and its folder then reverted the other devices.
- Cause: The accept also made the empty catalog ready, which listed no other subscriber of any project.
- Fix: The catalog records that it was only accepted. Until it is reconciled, no project counts as having no other subscriber, and a new project is
  only accepted too.
- Test: `TestAcceptEndsTheCatchUpOfOnlyOneProject`.
- Costs and attempts: Each project needs its own accept, and is `offline` until the device meets another or the others are revoked.
