# A host reclaimed intact copies after a loss of claims

- Found by: a model tester of recorded requests.
- Symptom: `reclaim` freed the only copy of a clip.
- Cause: The subscriptions that returned with the catalog counted as new ones.
- Fix: They are not forgotten while the catalog catches up, a project that was reconciled is not new, and a missing claim always counts as a loss.
- Test: `TestSubscriptionThatReturnsWithTheCatalogIsNotNew`.
