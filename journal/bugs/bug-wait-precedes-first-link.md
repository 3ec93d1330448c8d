# `wait` after `resume` missed a subscriber that was in reach

- **Found by** a model tester that read the code.
- **Symptom.** On the only subscriber that its catalog listed, `wait` returned before the first link had opened.
- **Cause.** The sync of the catalog succeeded at once without a channel.
- **Fix.** It waits up to 2 s while the first dials are running, as a start does. Membership commands use the same sync.
- **Test.** `TestSyncOfTheCatalogAwaitsTheFirstDials`.
- **Cost.** Up to 2 s, just after a start, a resume or a change of the network, if nobody answers.

A sole subscriber that reaches nobody is still `synced`. The unknown subscriber has never met it, so it is no neighbor, and a link to any third device would not show its claims either.
Waiting would only block every private project while the other devices are off.
