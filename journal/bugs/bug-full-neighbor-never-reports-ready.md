# A new subscriber never caught up with a neighbor whose disk is full

- **Found by** a model tester that read the code.
- **Symptom.** The project stayed `catching_up` beside a ready keeper.
- **Cause.** Their one exchange preceded the keeper's readiness, and a peer whose store refuses claims starts none.
- **Fix.** A report of a store failure, which comes with each digest, starts an exchange unless the sender is known to be ready.
- **Test.** `TestNewSubscriberCatchesUpWithAFullDiskThatBecameReadyLater`.
