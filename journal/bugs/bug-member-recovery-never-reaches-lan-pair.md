# Two devices behind one NAT never learned of a recovery

- **Found by** a model tester of membership.
- **Symptom.** A thief revoked the only server, which then ran `recover`. Two devices on one LAN never dialed it again.
- **Cause.** Only a device without any neighbor dialed revoked devices.
- **Fix.** Each round of [probes](bug-member-laptop-stays-with-removed-member.md) dials revoked devices unless it reaches a public member outside the LAN, which a recovered device could dial.
- **Test.** `TestLinkedPairFindsTheRecoveredServer`.
- **Cost.** In a mesh with few public devices, a revoked device that keeps running is dialed regularly, and so learns members' addresses and proofs.
