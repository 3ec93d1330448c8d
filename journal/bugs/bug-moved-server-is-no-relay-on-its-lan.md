# The successor of the only server never became a relay on its own LAN

- **Found by** a model tester of recorded histories.
- **Symptom.** Invites of a device on that LAN never worked outside it.
- **Cause.** The fallback for servers without a dial-back skipped LAN links.
- **Fix.** It accepts one if the server has a public IPv4 address or a host name.
- **Test.** `TestSuccessorOfTheOnlyServerBecomesARelayOnItsLAN`.
