# Neighbors whose disks hang cut a peer off

- **Found by** a model tester that read the code. It was shown in simulated time only.
- **Symptom.** If all ring neighbors of a device accepted links but answered no exchange, its claims did not reach the others in five minutes.
- **Cause.** The link was closed after a minute, but the next dial succeeded, so the neighbor kept its ring position.
- **Fix.** That timeout also adds rings without the neighbor, as a report of a full disk does.
- **Test.** `TestClaimsBypassNeighborsThatAnswerNoExchange`.
- **Cost.** Further links for ten minutes. Each hanging successor in a row takes a minute. `wait` still waits for such a neighbor, which may have claims that nobody else has.
