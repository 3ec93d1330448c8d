# A laptop synced only with a removed member

- **Found by** a model tester of membership.
- **Symptom.** A laptop behind NAT was off during `member remove bob`. Afterwards it linked to Bob's two servers, sent them its files and reported `synced`.
- **Cause.** Each ring stops at its first connected successor, and probes ran only below two neighbors.
- **Fix.** Every device syncs the catalog with one further member 2 s after its start, and then each minute. It rotates through them, and prefers public devices of other persons than its neighbors'.
- **Test.** `TestDeviceWhoseNeighborsWereRemovedLearnsOfIt`, `TestProbesPreferAnotherMembersServerAndReachEveryMember`.
- **Cost.** One handshake and one catalog exchange a minute for each device, and at most seven dials. In one run each of `one-project` with 30 peers and `--idle 120s`, on a loaded machine, the median idle peer sent 125 B/s instead of 26, and used 0.08% of a core instead of 0.03%. That misses the goal of 100 B/s. The newer build had other fixes too.
