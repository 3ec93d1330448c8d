# A drop ended the guard of lost claims

- Found by: a model tester of recorded requests.
- Symptom: `project drop` and `reclaim` freed the only copy of a clip.
- Cause: A project without claims counted as having no content on the device.
- Fix: A drop is refused while the project may have lost claims.
- Test: `TestProjectThatHasLostItsClaimsCannotBeDropped`.
- Costs and attempts: `project accept` gives those claims up.
