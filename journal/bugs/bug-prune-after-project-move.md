# A prune erased the copies of a file that was moved to another project

- Found by: a model tester of the operator's tools.
- Symptom: after the prune, 0 of 3 keepers had a current file whose only other holder was down.
- Cause: the prune looked for the destination of a delete only in the pruned project.
- Fix: it follows `moved_to`, and counts the copies in that project. Cost: a device without the claims of that project spares the source. Not examined: within one project, a destination version that is no longer listed requires no copies.
- Test: `TestPruneSparesTheSourceOfATransferUntilItsDestinationHasCopies`.
