# A lone device found the recovered server only by chance

- **Found by** a model tester of membership.
- **Symptom.** With 150 devices off, none of three laptops had reconnected 92 s after `recover`.
- **Cause.** A probe drew three of all known devices.
- **Fix.** Revoked devices have their own dials: the device's relays in every round, then public devices and the others in rotation.
- **Test.** `TestEveryProbeRoundDialsTheRevokedRelay`.
