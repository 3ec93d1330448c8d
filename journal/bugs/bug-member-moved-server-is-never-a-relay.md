# The only server's successor never became a relay

- **Found by:** a model tester of membership and networking.
- **Symptom:** Invites of devices behind NAT failed for good.
- **Cause:** A device that names relays was no candidate, and only a dial-back by another server removes them.
- **Fix:** A device without any relay also dials members that have a public address and name relays. It uses a new connection, because an existing link may come from a hole punch. Removing revoked relays from the record was rejected: the probe after a recovery needs them.
- **Test:** `TestSuccessorOfTheOnlyServerBecomesARelay`.
