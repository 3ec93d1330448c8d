# A keeper called clips unavailable although running hosts held them

- **Found by** a model tester of recorded requests.
- **Symptom.** The keeper had asked all hosts in vain, and they got the clips while it was paused. 100 s after its resume, it still lacked 5 to 10 of 12.
- **Cause.** A subscriber that offered nothing is skipped for ten minutes. A follower that gets content links to the keepers, but a host does not, and only reads asked the pool for holders.
- **Fix.** A resume, wake or network change makes the search ask everyone again. A running search also asks the pool every 45 s, which covers a partition that the keeper did not notice.
- **Test.** `TestKeeperFindsAHolderThatItHasAskedBefore`.
- **Cost.** While content is missing, one request to a host every 45 s, or a link to each host if there are at most three.
