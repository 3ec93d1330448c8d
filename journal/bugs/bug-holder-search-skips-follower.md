# A keeper did not ask a follower again for ten minutes

- **Found by** a model tester that read the code.
- **Symptom.** A follower fetched a clip from its author while no keeper was in reach. The keeper had asked it just before, and lacked the clip 90 s after the heal.
- **Cause.** A follower offers new content by linking to keepers for five minutes, and that time also ran out without such a link.
- **Fix.** It ends only while a keeper is linked. Asking more often was rejected, because content that is lost for good would cause dials for ever.
- **Test.** `TestFollowerOffersContentThatItFetchedWhileNoKeeperWasInReach`.
- **Cost.** A follower that reaches no keeper goes on dialing them, within the budget for absent devices.
