# An old exchange ended a catch-up

- Found by: a model tester of recorded requests.
- Symptom: A project was served as empty after its first holder had left.
- Cause: An exchange with a subscriber that was still empty counted for ever.
- Fix: The wait starts again when a subscriber without an exchange leaves.
- Test: `TestExchangeWithAnEmptySubscriberExpiresWhenTheHolderLeaves`.
